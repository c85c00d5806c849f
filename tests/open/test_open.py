"""Runs each open bug's script, and expects it to fail. docs/dev/testing.md says how they are written."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
REPO = HERE.parents[1]
SCRIPTS = sorted(path for path in HERE.glob("*/*.py") if os.access(path, os.X_OK))
LIMIT_SECONDS = 200
APART = [
    "unshare",
    "--net",
    "--mount",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
]

each_script = pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)


class BrokenPromise(Exception):
    pass


@each_script
def test_the_known_issues_list_it(script: Path) -> None:
    assert f"`{script.stem}`" in (REPO / "docs/limits.md").read_text()


# It is not strict, since many of the bugs are races.
@pytest.mark.xfail(raises=BrokenPromise, strict=False)
@each_script
def test_the_promise_holds(script: Path) -> None:
    programs = Path(os.environ["STILLFRAME"]).resolve().parent
    start = ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "-", sys.executable]
    done = subprocess.run(
        [
            "timeout",
            "--signal=KILL",
            str(LIMIT_SECONDS),
            *APART,
            *start,
            script,
            programs,
        ],
        env=os.environ | {"REPO": str(REPO), "PYTHON": sys.executable},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        check=False,
    )
    print(done.stdout)
    if done.returncode == 1:
        raise BrokenPromise(done.stdout)
    if done.returncode != 0:
        pytest.skip(f"{script.stem} did not reach its case: {done.stdout[-200:]}")
