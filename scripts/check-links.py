#!/usr/bin/env python3
"""Prints each relative link of the repository's Markdown files whose file or heading is missing."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def read_prose(file: Path) -> str:
    """Returns the text of `file` without its fenced code blocks."""
    return re.sub(r"(?ms)^ *```.*?^ *```", "", file.read_text())


def list_anchors(file: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.*)", read_prose(file))
    return {re.sub(r"\]\(.*?\)|[^\w -]", "", text.lower()).replace(" ", "-") for text in headings}


def find_broken_links(file: Path) -> Iterator[str]:
    for link in re.findall(r"\]\((?![a-z]+:)([^)\s]+)\)", read_prose(file)):
        path, _, anchor = link.partition("#")
        target = file.parent / path if path else file
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield link


def main() -> int:
    names = subprocess.check_output(["git", "ls-files", "*.md"], cwd=ROOT, text=True).splitlines()
    errors = [f"{name}: {link}" for name in names for link in find_broken_links(ROOT / name)]
    for error in errors:
        print(error)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
