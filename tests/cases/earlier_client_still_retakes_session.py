"""Two processes of one train never let two trains be permitted one block.

Trigger: the first client of train 0 starts and queues a request, but the answer to its first open
is lost in a radio outage. A second client starts, and is permitted B0 to B2. The outage ends, and
the first client takes the session and releases B1 and B2.
Expected: train 1 is permitted no block of the second client. The console, the control room and the
audit log all show that B1 is still kept for train 0.
In the control the outage begins just after the session has opened, so nothing is released.
"""

import json
import urllib.request

from clients_support import (
    DeviceProxies,
    get_permitted_segments,
    poll_for,
    read_all_keys,
    register_train,
    run_checked,
)
from support import Cluster, require, run_case, wait_until

import vumara

# No permission lapses while the case runs.
PARAMETERS = "permission_lifetime_ms = 600000\nremoval_wait_ms = 700000"


def check_operator_views(cluster):
    def read_api(path):
        with urllib.request.urlopen(f"http://{cluster.host}:7480/api/{path}") as response:
            return json.load(response)

    def is_closure_shown():
        try:
            return bool(read_api("restrictions/1"))
        except OSError:
            return False

    def read_audit_report():
        return json.loads(cluster.run("audit", "holder", "--block=B1", "--json").stdout or "{}")

    output = run_checked(cluster, "dispatch", "--json", "close", "B1", "--id=1", "--timeout-s=60")
    assert wait_until(is_closure_shown, 60), cluster.read_log("observer")
    assert wait_until(lambda: read_audit_report().get("restrictions"), 60)
    summary = json.loads(output)["results"][0]["reply"]["imposed"]
    require(not summary["is_in_force"], f"the console shows {summary=}")
    track = read_api("restrictions/1")["track"]
    require(track["state"] == "held", f"the control room shows {track=}")
    report = read_audit_report()
    require(0 in (report["holder"], report.get("withheld_for")), f"the audit log gives {report=}")


def check_fencing(arguments):
    with Cluster(arguments, parameters=PARAMETERS) as cluster, DeviceProxies(cluster) as proxies:
        cluster.start_replicas()
        cluster.start_observer()
        config = vumara.load_cluster(proxies.directory)
        with (
            vumara.Client(config, read_all_keys(cluster)) as earlier_client,
            cluster.connect_client() as client,
        ):
            other_train = register_train(client, 1, 3)
            sensors = [client.add_sensor(1), client.add_sensor(2)]

            def report_clear():
                return [it.report_state(vumara.SensorState.CLEAR) for it in sensors]

            poll_for(0.5, earlier_client)
            if not arguments.control:
                proxies.held_answers = set(range(7))
            earlier_train = earlier_client.add_train(0)
            poll_for(1, earlier_client)
            if arguments.control:
                earlier_client.wait_for_answers(earlier_train, timeout_s=30)
            proxies.hold_traffic()
            earlier_train.send_move([0])

            train = register_train(client, 0, 0)
            poll_for(3, client, on_cycle=report_clear)
            train.send_move([0, 2, 4])
            client.wait_for_answers(train)
            assert get_permitted_segments(train, [0]) == [0, 2, 4], train.reply

            proxies.reset_connections()
            proxies.release_traffic()
            if not arguments.control:
                earlier_client.wait_for_answers(earlier_train, timeout_s=60)
            poll_for(4, earlier_client, client, on_cycle=report_clear)
            other_train.send_move([7, 5, 3])
            client.wait_for_answers(other_train)
            paths = get_permitted_segments(train, [0]), get_permitted_segments(other_train, [7])
            shared_blocks = {it // 2 for it in paths[0]} & {it // 2 for it in paths[1]}
            require(
                not shared_blocks,
                f"the earlier client has session={earlier_train.certificate.answer.session},"
                f" and trains 0 and 1 are both permitted {shared_blocks=}",
            )
        check_operator_views(cluster)


run_case(check_fencing)
