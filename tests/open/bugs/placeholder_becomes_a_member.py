"""Only hosts become members.

Steps: a host list has four plain names, and a placeholder in another language.
Got: five members. See journal/bugs/totals-row-becomes-members.md.
Control: the placeholder is a known one.
"""

from pathlib import Path

from harness.fleet import FOLDER, PROGRAM
from harness.steps import CONTROL, Verdict, need, run


def case() -> Verdict:
    word = "tbd" if CONTROL else "offen"
    Path("hosts.csv").write_text(f"host\nquay\nmill\n{word}\ndepot\nfarm\n")
    done = run(PROGRAM, "init", "--dir", FOLDER, "--hosts=hosts.csv")
    need(done.returncode == 0 or "HOST:PORT" in done.stderr, "`init` reads the list")
    is_member = (FOLDER / "node-4").exists()
    return is_member, f"{word} became a member: {is_member}"
