"""Two commands confirm each other only within `confirmation_window_ms` of real time.

Trigger: the replicas are paused or restarted after the proposal of a passage.
Expected: the second command only proposes. The control waits as long without an outage.
"""

from outage_support import PARAMETERS, check_outages
from support import Cluster, run_case


def prepare_passage(train):
    return "dispatch", "permit-passage", train, "--speed-kmh=20", f"B{train}"


def check_window(arguments):
    with Cluster(arguments, parameters=PARAMETERS) as cluster:
        cluster.start_replicas()
        check_outages(cluster, arguments.control, prepare_passage)


run_case(check_window)
