"""The known issues, the README's summary of them and the expected failures agree."""

import re
import subprocess
from pathlib import Path

from test_cases import OPEN_BUGS

REPOSITORY = Path(__file__).parent.parent
KNOWN_ISSUES = (REPOSITORY / "docs/known-issues.md").read_text()
README = (REPOSITORY / "README.md").read_text()
EXPECTED_FAILURES = {
    "*.rs": re.compile(r"#\[should_panic\b.*?\bfn (\w+)", re.DOTALL),
    "*.py": re.compile(r"^@pytest\.mark\.xfail\b.*?^def (\w+)", re.DOTALL | re.MULTILINE),
}
GROUPS_WITH_CAUSES_IN_README = ["Unsafe results", "Halts"]


def parse_rows(text):
    """Return the cells of each row of the one table in `text`, without its header."""
    lines = [line for line in text.splitlines() if line.startswith("|")]
    return [[cell.strip() for cell in line.strip("|").split("|")] for line in lines[2:]]


def parse_groups():
    sections = [section.partition("\n") for section in KNOWN_ISSUES.split("\n## ")[1:]]
    return {title: parse_rows(text) for title, _, text in sections}


def list_issue_rows():
    return [row for rows in parse_groups().values() for row in rows]


def list_assumption_rows():
    guarantees = (REPOSITORY / "docs/guarantees.md").read_text()
    return parse_rows(guarantees.split("### Beyond the assumptions")[1].split("\n#")[0])


def list_expected_failures():
    names = {f"{name}.py" for name in OPEN_BUGS}
    for glob, pattern in EXPECTED_FAILURES.items():
        paths = subprocess.check_output(["git", "ls-files", glob], cwd=REPOSITORY, text=True)
        for path in paths.splitlines():
            names.update(pattern.findall((REPOSITORY / path).read_text()))
    return names


def test_each_issue_has_its_own_identifier_and_all_cells():
    rows = list_issue_rows()
    assert [row for row in rows if len(row) != 4 or not all(row)] == []
    numbers = [int(row[0].removeprefix("K")) for row in rows]
    assert len(set(numbers)) == len(numbers)
    assert max(numbers) < int(re.search(r"the next one is K(\d+)", KNOWN_ISSUES)[1])


def test_the_listed_tests_are_exactly_the_expected_failures():
    cells = [row[-1] for row in list_issue_rows() + list_assumption_rows()]
    tested_cells = [cell for cell in cells if not cell.startswith("None: ")]
    assert [cell for cell in tested_cells if not cell.startswith("`")] == []
    listed_names = {name for cell in tested_cells for name in re.findall(r"`([\w.]+)`", cell)}
    assert listed_names == list_expected_failures()


def test_the_readme_counts_each_group_and_names_each_unsafe_result_and_halt():
    groups = parse_groups()
    counts = {title: int(count) for title, count in re.findall(r"\*\*([\w ]+): (\d+)\*\*", README)}
    assert counts == {title: len(rows) for title, rows in groups.items()}
    expected = [row[0] for title in GROUPS_WITH_CAUSES_IN_README for row in groups.get(title, [])]
    assert sorted(re.findall(r"\bK\d+\b", README)) == sorted(expected)


def test_the_readme_has_under_900_words():
    assert len(README.split()) < 900
