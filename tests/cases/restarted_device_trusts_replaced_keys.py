"""A device that has verified a key's replacement never counts that key again.

Trigger: a train follows the replacement of 3 keys, and restarts. The three old keys then answer it
before any correct replica does.
Expected: it accepts none of their answers. A console stores the same links.
"""

import shutil

from clients_support import (
    poll_for,
    read_all_keys,
    read_signing_key,
    replace_replica_key,
    run_checked,
    sign_answer_frame,
)
from sealing_support import SealingProxies, read_master_secret
from support import Cluster, require, run_case

import vumara
from vumara.wire import SessionOutcome

REPLACED_REPLICAS = (4, 5, 6)


def read_links(directory):
    return {file.name: file.read_bytes() for file in directory.glob("links/*")}


def check_restart(arguments):
    with Cluster(arguments) as cluster, SealingProxies(cluster) as proxies:
        cluster.start_replicas()
        old_keys = {}
        for replica in REPLACED_REPLICAS:
            key_file = cluster.directory / f"replica-{replica}/replica.key"
            old_keys[replica] = read_signing_key(key_file), read_master_secret(cluster, replica)
            replace_replica_key(cluster, replica)
        with vumara.Client(vumara.load_cluster(proxies.directory), {}) as client:
            client.wait_until(lambda: client.cluster.configuration_number == 3, 30)

        proxies.is_forwarded = lambda frame_type: frame_type == vumara.wire.FrameType.HELLO
        config = vumara.load_cluster(proxies.directory)
        with vumara.Client(config, read_all_keys(cluster)) as client:
            train = client.add_train(0)

            def forge_answers():
                for replica in REPLACED_REPLICAS:
                    if train.pending and proxies.has_nonce(replica):
                        key, secret = old_keys[replica]
                        frame = sign_answer_frame(
                            config,
                            replica,
                            key,
                            train.pending.input,
                            b"",
                            outcome=SessionOutcome.KEYS_REVOKED,
                        )
                        proxies.send_to_devices(replica, proxies.seal_frame(replica, secret, frame))

            client.wait_until(lambda: proxies.has_nonce(0), 30)
            poll_for(2, client, on_cycle=forge_answers)
            require(not train.is_revoked, "3 replaced keys certified an answer after the restart")

        expected = read_links(proxies.directory)
        shutil.rmtree(proxies.directory / "links")
        shutil.copy(cluster.directory / "cluster.toml", proxies.directory)
        options = (f"--cluster={proxies.directory}", "--keys=devices/dispatcher-0.keys")
        run_checked(cluster, "keys", "list", *options)
        require(
            len(expected) == 3 and read_links(proxies.directory) == expected,
            "the console has stored other links",
        )


run_case(check_restart)
