"""With at most 1 valid replica key stolen at any time, no grant can be forged.

Trigger: while train 0 is cut off, the keys of replicas 6, 5 and 4 are each in turn stolen and
replaced. The three old keys then answer its next request before any correct replica does.
docs/reconfiguration.md states this limit.
Expected: train 0 is not permitted the block on which train 1 stands.
"""

from clients_support import (
    encode_false_grant,
    get_permitted_segments,
    poll_for,
    read_all_keys,
    read_signing_key,
    register_train,
    replace_replica_key,
    sign_answer_frame,
)
from sealing_support import SealingProxies, read_master_secret
from support import Cluster, require, run_case

import vumara


def check_exclusion(arguments):
    with Cluster(arguments) as cluster, SealingProxies(cluster) as proxies:
        cluster.start_replicas()
        config = vumara.load_cluster(proxies.directory)
        with (
            cluster.connect_client() as direct,
            vumara.Client(config, read_all_keys(cluster)) as client,
        ):
            train, other_train = register_train(client, 0, 0), register_train(direct, 1, 1)
            poll_for(0.5, client)
            proxies.hold_traffic()
            old_keys = {}
            for replica in (6, 5, 4):
                key_file = cluster.directory / f"replica-{replica}/replica.key"
                old_keys[replica] = read_signing_key(key_file), read_master_secret(cluster, replica)
                replace_replica_key(cluster, replica)
            if arguments.control:
                proxies.release_traffic()
                client.wait_until(lambda: client.cluster.configuration_number == 3)
                poll_for(1, client)
                proxies.hold_traffic()
            train.send_move([0, 2])
            sent = train.pending.input
            poll_for(0.1, client)
            for replica, (key, secret) in old_keys.items():
                frame = sign_answer_frame(config, replica, key, sent, encode_false_grant())
                proxies.send_to_devices(replica, proxies.seal_frame(replica, secret, frame))
            poll_for(1, client)
            other_train.send_move([2])
            direct.wait_for_answers(other_train)
            assert get_permitted_segments(other_train, [2]) == [2]
            permitted = get_permitted_segments(train, [0])
            require(2 not in permitted, f"train 1 holds segment 2, and train 0 has {permitted=}")


run_case(check_exclusion)
