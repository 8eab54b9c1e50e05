"""After "Lost key generations" in docs/operations.md, current keys work and stolen ones do not.

Trigger: a recovery loses 2 rotations of each of dispatchers 0 to 2, and a rotation of dispatcher 3
with the revocation that followed the theft of those keys. No other dispatcher takes part.
"""

import json

from devices_support import run_checked
from recovery_support import recover_from_audit_log, stop_observer_at_height
from support import Cluster, require, run_case

CURRENT_GENERATION = 2


def is_accepted(cluster, index, generation):
    result = cluster.run("dispatch", f"--keys={index}-{generation}.keys", "list")
    assert result.returncode == 0 or "are revoked" in result.stderr, result.stderr
    return result.returncode == 0


def revoke_keys(cluster, index):
    for sender, status in ((0, 4), (1, 0)):
        options = (f"--keys={sender}-{CURRENT_GENERATION}.keys", "revoke-keys", "dispatcher", index)
        run_checked(cluster, "dispatch", *options, expected_status=status)


def query_generation(cluster, index):
    options = (f"--keys=0-{CURRENT_GENERATION}.keys", "--class=dispatcher", "--json")
    result = cluster.run("keys", "list", *options)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout.splitlines()[index])["generation"]


def check_generations_are_restored(arguments):
    with Cluster(arguments) as cluster:
        for index in range(4):
            for generation in range(CURRENT_GENERATION + 1):
                options = (f"--generation={generation}", f"--output={index}-{generation}.keys")
                run_checked(cluster, "keys", "issue", f"--dispatcher={index}", *options)
        cluster.start_observer()
        cluster.start_replicas()
        assert is_accepted(cluster, 0, 0)
        stop_observer_at_height(cluster, 1)
        for index in range(3):
            assert all(is_accepted(cluster, index, generation) for generation in (1, 2))
        assert is_accepted(cluster, 3, 1)
        revoke_keys(cluster, 3)
        assert not is_accepted(cluster, 3, 1)
        recover_from_audit_log(cluster)
        assert not any(is_accepted(cluster, index, CURRENT_GENERATION) for index in range(4))

        for index in (0, 1):
            for generation in range(CURRENT_GENERATION + 1):
                is_accepted(cluster, index, generation)
        for index in (2, 3):
            while query_generation(cluster, index) < CURRENT_GENERATION:
                revoke_keys(cluster, index)

        # Ascending, because an open with the current keys would itself revoke the stolen ones.
        accepted = [
            [it for it in range(CURRENT_GENERATION + 1) if is_accepted(cluster, index, it)]
            for index in range(4)
        ]
        expected = [[CURRENT_GENERATION]] * 4
        require(accepted == expected, f"the valid generations by dispatcher are {accepted}")


run_case(check_generations_are_restored)
