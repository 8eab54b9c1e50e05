"""An audit query by time is exact to within 2.56 s, or exits with 1 (docs/audit.md, Times).

Trigger: replicas 4 to 6 are paused for 1.8 s, and replicas 0 to 2 for the next 1.8 s, so no batch
is decided for 3.6 s. A train registers at the start. With --control, replicas 4 to 6 are paused for
3.6 s. Expected, for the time T that is 3 s before the end of the outage: `audit holder --at T`
shows no holder and `audit export --from T` contains the grant, unless they exit with 1.
"""

import json
import signal
import time

from operator_support import export_events, get_unix_time_ms, wait_for_observer
from support import Cluster, require, run_case

import vumara

ROUND_COUNT = 4
MAX_ROUND_COUNT = 16


def check_queries(arguments):
    groups = [(4, 5, 6), (4, 5, 6) if arguments.control else (0, 1, 2)]
    with Cluster(arguments) as cluster:
        cluster.start_replicas()
        cluster.start_observer()
        with cluster.connect_client() as client:
            sensor, train = client.add_sensor(0), client.add_train(0)

            def report_for(duration_s):
                deadline = time.monotonic() + duration_s
                while time.monotonic() < deadline:
                    if not sensor.is_waiting:
                        sensor.report_state(vumara.SensorState.OCCUPIED)
                    client.poll(0.005)

            client.wait_for_answers(sensor, train, timeout_s=30)
            end_times_ms = []
            for _ in range(MAX_ROUND_COUNT):
                report_for(1.5)
                paused = ()
                for group in groups:
                    for index in group:
                        cluster.signal_replica(index, signal.SIGSTOP)
                    for index in set(paused) - set(group):
                        cluster.signal_replica(index, signal.SIGCONT)
                    if not paused:
                        time.sleep(0.02)
                        train.send_registration([0])
                    paused = group
                    report_for(1.8)
                # Votes in flight can still decide the registration. That round has no trigger.
                if not train.reply.authority:
                    end_times_ms.append(get_unix_time_ms())
                for index in paused:
                    cluster.signal_replica(index, signal.SIGCONT)
                client.wait_for_answers(train, timeout_s=30)
                assert train.reply.authority, train.reply
                report_for(1)
                train.send_move([])
                client.wait_for_answers(train, timeout_s=30)
                if len(end_times_ms) == ROUND_COUNT:
                    break
            assert len(end_times_ms) == ROUND_COUNT, "the train was answered during most outages"
            report_for(2)
        assert wait_for_observer(cluster)
        errors = []
        for end_ms in end_times_ms:
            query_ms = end_ms - 3_000
            shown = cluster.run("audit", "holder", "--block=B0", f"--at={query_ms}", "--json")
            if shown.returncode == 0 and (report := json.loads(shown.stdout))["holder"] is not None:
                lead_ms = end_ms - report["grant"]["time_ms"]
                errors.append(f"holder --at names train 0, by a grant dated {lead_ms} ms early")
            bounds = (f"--from={query_ms}", f"--to={end_ms + 500}")
            exported, events = export_events(cluster, "--train=0", *bounds)
            if exported.returncode == 0 and not any("granted" in event for event in events):
                errors.append("export omits the grant")
        require(not errors, "; ".join(errors) + " (exit status 0)")


run_case(check_queries)
