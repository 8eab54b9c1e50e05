"""A change is confirmed only within `confirmation_window_ms` of real time.

Trigger: the replicas are paused or restarted after the proposal of a change.
Expected: the second command only proposes. The control waits as long without an outage.
"""

from outage_support import PARAMETERS, check_outages
from support import Cluster, run_case


def check_window(arguments):
    def prepare_change(index):
        result = cluster.run("change", "prepare", "--add-trains=1", f"--output={index}.change")
        assert result.returncode == 0, result
        return "change", "confirm", f"{index}.change"

    with Cluster(arguments, parameters=PARAMETERS) as cluster:
        cluster.start_replicas()
        check_outages(cluster, arguments.control, prepare_change)


run_case(check_window)
