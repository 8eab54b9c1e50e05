"""Every relative link and anchor in the repository's Markdown files resolves."""

import re
import subprocess
from collections import Counter
from pathlib import Path
from urllib.parse import unquote

REPOSITORY = Path(__file__).parent.parent
FENCED_CODE = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
INLINE_CODE = re.compile(r"`[^`\n]*`")
LINK_TARGET = re.compile(r"\]\(([^)\s]+)(?: \"[^\"]*\")?\)|^\[[^\]\n]+\]: +(\S+)$", re.MULTILINE)
HEADING = re.compile(r"^#{1,6} +(.*?) *$", re.MULTILINE)


def list_anchors(file):
    """Return the anchors that GitHub derives from the headings of `file`."""
    anchors, counts = set(), Counter()
    for heading in HEADING.findall(FENCED_CODE.sub("", file.read_text())):
        text = re.sub(r"\]\([^)]*\)", "", heading).lower()
        anchor = re.sub(r"[^\w -]", "", text).replace(" ", "-")
        anchors.add(f"{anchor}-{counts[anchor]}" if counts[anchor] else anchor)
        counts[anchor] += 1
    return anchors


def list_broken_links(file):
    broken_links = []
    for match in LINK_TARGET.finditer(INLINE_CODE.sub("", FENCED_CODE.sub("", file.read_text()))):
        link = match[1] or match[2]
        if re.match(r"[a-z][a-z0-9+.-]*:", link):
            continue
        path, _, anchor = unquote(link).partition("#")
        target = file.parent / path if path else file
        if not target.exists() or (
            anchor and target.suffix == ".md" and anchor not in list_anchors(target)
        ):
            broken_links.append(link)
    return broken_links


def test_missing_file_and_missing_anchor_are_found(tmp_path):
    (tmp_path / "other.md").write_text(
        "# 1. `Move`, twice\n## Limits\n## Limits\n```\n# Code\n```\n"
    )
    valid = ["other.md#1-move-twice", "other.md#limits-1", "#title", ".", "https://example.org/a"]
    broken = ["missing.md", "other.md#limits-2", "other.md#code", "#limits"]
    links = " ".join(f"[`text`]({link})" for link in valid + broken)
    (tmp_path / "page.md").write_text(f"# Title\n{links} `[a](code.md)`\n\n[name]: absent.md\n")
    assert list_broken_links(tmp_path / "page.md") == [*broken, "absent.md"]


def test_all_links_resolve():
    command = ["git", "ls-files", "*.md"]
    names = subprocess.check_output(command, cwd=REPOSITORY, text=True).splitlines()
    assert "README.md" in names
    assert [(name, link) for name in names for link in list_broken_links(REPOSITORY / name)] == []
