"""A change that removes track and adds other track needs statements, whatever their distance.

Trigger: one change removes the stopped B2 from the east end, and adds W at the west end. Later,
half of B2 returns together with X at the west end.
Expected: `prepare` refuses both changes without a statement, and each dispatcher must name the
restrictions that do not pass to the new track. The control adds no track in the west.
"""

from rules_support import (
    add_block,
    apply_command,
    build_line_layout,
    prepare_change,
    query_block,
    submit_change,
    write_statements,
)
from support import Cluster, require, run_case


def require_question(cluster, layout, expected):
    result, _ = prepare_change(cluster, layout)
    require(expected in result.stderr, f"expected {expected!r}: {result}")


def check_stop(arguments):
    with Cluster(arguments, build_line_layout(3)) as cluster:
        cluster.start_replicas()
        apply_command(cluster, "stop", "B2", "--id=6")
        apply_command(cluster, "close", "B2", "--id=7")
        apply_command(cluster, "stop", "B1", "--id=8")
        if arguments.control:
            result = submit_change(cluster, build_line_layout(2))
            require(result.returncode == 0, f"a plain removal is refused: {result}")
            return
        moved = add_block(build_line_layout(2), "W", "Bn0", (-400, 0))
        require_question(cluster, moved, '"B2" may have moved to "W"')

        options = write_statements(cluster, "removed.B2 = []")
        _, file_name = prepare_change(cluster, moved, options=options)
        for dispatcher, expected_status in enumerate([4, 0]):
            command = ["change", "confirm", file_name, f"--dispatcher={dispatcher}"]
            for stated in ([], ["--ending-restrictions=7,8"]):
                result = cluster.run(*command, *stated)
                require(
                    result.returncode == 1
                    and "--ending-restrictions 6,7" in result.stderr
                    and 'restriction 6 ends on the removed track of "B2"' in result.stdout
                    and "restriction 8" not in result.stdout,
                    f"dispatcher={dispatcher} need not state restriction=6: {result}",
                )
            result = cluster.run(*command, "--ending-restrictions=6,7")
            require(result.returncode == expected_status, f"the change is refused: {result}")
        require(not query_block(cluster, "W")["is_stopped"], "the stop covers other track")

        restored = add_block(moved, "Half", "Bn2", (1000, 0), length_m=200)
        restored = add_block(restored, "X", "W-end", (-600, 0), length_m=200)
        require_question(cluster, restored, '(formerly "B2") may have moved to "X"')
        options = write_statements(cluster, 'replaced."#retired-2" = ["Half", "X"]')
        result = submit_change(cluster, restored, options=options)
        require(result.returncode == 0, f"the track cannot return: {result}")
        require(query_block(cluster, "X")["is_stopped"], "the track has lost its stop")


run_case(check_stop)
