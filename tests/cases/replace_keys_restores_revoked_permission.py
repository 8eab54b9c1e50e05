"""A permission that `KeysRevoked` has ended returns only with an accepted request.

Trigger: the keys of train 0 are revoked, and its standby unit releases B1 and B2 with the next
keys. The first unit then calls `replace_keys` while its radio is down.
Expected: it is permitted nothing. The control omits `replace_keys`.
"""

from clients_support import DeviceProxies, poll_for
from devices_support import (
    SensorGateway,
    confirm_command,
    connect_client,
    issue_keys,
    list_permitted_segments,
    list_ring_states,
    read_single_keys,
    request_path,
)
from support import Cluster, require, run_case

import vumara

# The permission must not end by its age.
PARAMETERS = "permission_lifetime_ms = 120000\nremoval_wait_ms = 130000\n"


def check_permission(arguments):
    with Cluster(arguments, parameters=PARAMETERS) as cluster, DeviceProxies(cluster) as proxies:
        cluster.start_replicas()
        (proxies.directory / "devices").symlink_to(cluster.directory / "devices")
        next_keys = read_single_keys(cluster, issue_keys(cluster, "--train=0", "--generation=1"))
        with (
            SensorGateway(cluster.directory, list_ring_states({0})),
            connect_client(proxies.directory) as client,
            vumara.Client(client.cluster, {next_keys.device: next_keys}) as standby_client,
        ):
            train = client.add_train(0)
            request_path(client, train, [0, 2, 4])
            confirm_command(cluster, "revoke-keys", "train", 0)
            train.send_move([0, 2, 4])
            client.wait_until(lambda: train.is_revoked, timeout_s=30)
            standby = standby_client.add_train(0)
            standby.send_move([0])
            standby_client.wait_for_answers(standby, timeout_s=30)
            assert len(standby.reply.authority) == 1, standby.reply

            def require_no_permission():
                segments = list_permitted_segments(train, [0])
                require(not segments, f"without any answer, train 0 is permitted {segments=}")

            proxies.hold_traffic()
            if not arguments.control:
                train.replace_keys(next_keys)
            poll_for(2, client, on_cycle=require_no_permission)
            require_no_permission()


run_case(check_permission)
