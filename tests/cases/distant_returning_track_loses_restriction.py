"""A change that adds blocks must state whether restricted, removed track returns.

Trigger: the stopped B2 is removed from the east end, and returns as X at the west end.
Expected: replicas refuse each addition without a succession for B2, until its restrictions are
lifted or inherited, and X is stopped. The control lifts the restrictions first.
"""

from rules_support import (
    add_block,
    apply_command,
    build_line_layout,
    prepare_change,
    query_block,
    run_dispatch,
    submit_change,
    write_statements,
)
from support import Cluster, require, run_case


def lift_restriction(cluster, restriction_id):
    if run_dispatch(cluster, "lift", restriction_id).returncode != 0:
        apply_command(cluster, "lift", restriction_id, dispatcher=1)


def require_acceptance(result):
    require(result.returncode == 0, f"the change is refused: {result}")


def require_refusal(result):
    require(result.returncode == 3, f"expected a refusal without a succession for B2: {result}")
    for expected in ("restriction=6", '"#retired-2" (formerly "B2")', "--successors", "lift"):
        require(expected in result.stdout, f"the refusal lacks {expected!r}: {result.stdout}")


def check_stop(arguments):
    with Cluster(arguments, build_line_layout(3)) as cluster:
        cluster.start_replicas()
        apply_command(cluster, "stop", "B2", "--id=6")
        apply_command(cluster, "close", "B2", "--id=7")
        require_acceptance(submit_change(cluster, build_line_layout(2)))
        extended = add_block(build_line_layout(2), "W", "Bn0", (-400, 0))
        restored = add_block(extended, "X", "W-end", (-800, 0))
        if arguments.control:
            lift_restriction(cluster, "6")
            lift_restriction(cluster, "7")
            require_acceptance(submit_change(cluster, restored))
            return
        require_refusal(submit_change(cluster, restored))
        require_acceptance(submit_change(cluster, options=["--add-trains=1"]))

        options = write_statements(cluster, 'removed."#retired-2" = []')
        _, file_name = prepare_change(cluster, extended, options=options)
        output = cluster.run("change", "show", file_name).stdout
        require('"#retired-2" (formerly "B2") stays removed' in output, output)
        require("! check" not in output, output)
        require_acceptance(submit_change(cluster, extended, options=options, ending_ids="6,7"))
        require(not query_block(cluster, "W")["is_stopped"], "the stop covers other track")

        # A statement applies to one change only, and the check survives a restart.
        for index in range(7):
            cluster.kill_replica(index)
        cluster.start_replicas()
        require_refusal(submit_change(cluster, restored))
        options = write_statements(cluster, 'replaced."#retired-2" = ["X"]')
        require_acceptance(submit_change(cluster, restored, options=options))
        require(query_block(cluster, "X")["is_stopped"], "the track has lost its stop")

        # Removed track without a restriction needs no statement.
        require_acceptance(submit_change(cluster, extended))
        lift_restriction(cluster, "6")
        lift_restriction(cluster, "7")
        require_acceptance(submit_change(cluster, add_block(extended, "E", "Bn2", (800, 400))))


run_case(check_stop)
