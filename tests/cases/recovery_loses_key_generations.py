"""After a recovery, current keys work and stolen ones do not, without any further step.

Trigger: a recovery loses 2 rotations of each of dispatchers 0 to 4, and the revocations
after the thefts of generation 2 of dispatchers 3 and 4. Only dispatcher 3 has got new keys since.
"""

from devices_support import run_checked
from recovery_support import install_epoch, recover_cluster, stop_observer_at_height
from support import Cluster, require, run_case

CURRENT_GENERATION = 2


def is_accepted(cluster, index, generation):
    result = cluster.run("dispatch", f"--keys={index}-{generation}.keys", "list")
    assert result.returncode == 0 or "are revoked" in result.stderr, result.stderr
    return result.returncode == 0


def issue_keys(cluster, index, generation):
    options = (f"--generation={generation}", f"--output={index}-{generation}.keys")
    run_checked(cluster, "keys", "issue", f"--dispatcher={index}", *options)


def rotate_keys(cluster, index, generation):
    options = (f"--devices-of={index}-{generation - 1}.keys", f"--output={index}-{generation}.keys")
    run_checked(cluster, "keys", "issue", "--next-generation", *options)
    assert is_accepted(cluster, index, generation)


def revoke_keys(cluster, index):
    for sender, status in ((0, 4), (1, 0)):
        options = (f"--keys={sender}-{CURRENT_GENERATION}.keys", "revoke-keys", "dispatcher", index)
        run_checked(cluster, "dispatch", *options, expected_status=status)


def check_generations_are_restored(arguments):
    with Cluster(arguments) as cluster:
        for index in range(5):
            issue_keys(cluster, index, 0)
        cluster.start_observer()
        cluster.start_replicas()
        assert is_accepted(cluster, 0, 0)
        stop_observer_at_height(cluster, 1)
        for index in range(5):
            for generation in (1, 2):
                rotate_keys(cluster, index, generation)
        for index in (3, 4):
            revoke_keys(cluster, index)
        issue_keys(cluster, 3, 3)
        options = ("--audit-log=audit", "--accept-data-loss", "--revoke=dispatcher:4")
        result = recover_cluster(cluster, [], *options)
        assert result.returncode == 0, result.stderr
        install_epoch(cluster)
        cluster.start_replicas()

        # First, because an open with later keys would itself revoke the stolen ones.
        stolen = [(index, generation) for index in (3, 4) for generation in range(3)]
        valid = [keys for keys in stolen if is_accepted(cluster, *keys)]
        require(not valid, f"these dispatchers' revoked generations are valid: {valid}")
        issue_keys(cluster, 4, 3)
        for index, generation in enumerate([2, 2, 2, 3, 3]):
            require(is_accepted(cluster, index, generation), f"dispatcher={index} is locked out")
            require(not is_accepted(cluster, index, 1), f"dispatcher={index} keeps generation=1")


run_case(check_generations_are_restored)
