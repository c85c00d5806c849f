"""Checks that the repository's links lead somewhere, and that the tests which the specification names exist.

A page links relative to itself. Code, messages and alerts name a page by its path from the root.
"""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path

FENCED = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
LINK = re.compile(r"\]\((?![a-z]+:)([^)#\s]*)#?([^)\s]*)\)")
MENTION = re.compile(
    r"\b((?:docs|journal)/[\w./-]+\.md|README\.md|CHANGELOG\.md|ARCHITECTURE\.md)(?:#([\w-]+))?"
)
SPEC = Path("docs/dev/spec.md")


@cache
def text(path: Path) -> str:
    return path.read_text(errors="replace")


@cache
def anchors(page: Path) -> set[str]:
    """The anchors that GitHub gives the page's headings."""
    headings = re.findall(r"^#+ (.*)", FENCED.sub("", text(page)), re.MULTILINE)
    slugs = Counter(
        re.sub(r"\]\(.*?\)|[^\w -]", "", heading).lower().replace(" ", "-")
        for heading in headings
    )
    return {
        f"{slug}-{repeat}" if repeat else slug
        for slug, count in slugs.items()
        for repeat in range(count)
    }


def broken_links(source: Path) -> Iterator[str]:
    links = [(Path(path), anchor) for path, anchor in MENTION.findall(text(source))]
    if source.suffix == ".md":
        found = LINK.findall(FENCED.sub("", text(source)))
        links += [
            (source.parent / path if path else source, anchor) for path, anchor in found
        ]
    for target, anchor in dict.fromkeys(links):
        if not target.exists():
            yield f"{source}: there is no {target}"
        elif anchor and anchor not in anchors(target):
            yield f"{source}: {target} has no heading #{anchor}"


def missing_tests(files: list[Path]) -> Iterator[str]:
    code = "".join(text(file) for file in files if file.suffix in (".rs", ".py"))
    functions = set(re.findall(r"\b(?:fn|def) (\w+)", code))
    for line in re.findall(r"\*Tests?:\*(.*)", text(SPEC)):
        yield from (
            f"{SPEC}: there is no test {name}"
            for name in re.findall(r"`(\w+)`", line)
            if name not in functions
        )


def main() -> None:
    files = [
        Path(name)
        for name in subprocess.check_output(["git", "ls-files"], text=True).splitlines()
    ]
    faults = [fault for file in files if file.is_file() for fault in broken_links(file)]
    sys.exit("\n".join([*faults, *missing_tests(files)]) or 0)


if __name__ == "__main__":
    main()
