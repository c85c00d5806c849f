"""Runs each script in bugs/, and expects what cases.toml says. See docs/dev/testing.md."""

import os
import re
import tomllib
from pathlib import Path

import pytest
from harness.sandbox import BUG_SHOWED, HELD, MISSED_RACE, run_apart
from harness.steps import CONTROL, REPO

HERE = Path(__file__).resolve().parent
STATES: dict[str, str] = tomllib.loads((HERE / "cases.toml").read_text())
# Every other Rust test that must panic shows a bug, whatever its name.
PANIC_BY_DESIGN = {
    "a_roster_is_not_entered_without_proof",
    "nor_on_a_ballot_that_names_it_and_has_no_quorum",
    "a_roster_is_not_entered_twice",
    "one_thread_shows_an_order_that_could_deadlock_two",
    "a_roster_is_not_entered_on_an_unnamed_certificate_alone",
}


class BrokenPromise(Exception):
    """The only failure that is expected."""


MARKS = {
    "open": [pytest.mark.xfail(raises=BrokenPromise, strict=True)],
    "racy": [pytest.mark.xfail(raises=BrokenPromise, strict=False)],
    "fixed": [],
}


def check(script: Path, is_racy: bool) -> None:
    status = run_apart(script, Path(os.environ["STILLFRAME"]))
    if status == BUG_SHOWED:
        raise BrokenPromise
    if status == MISSED_RACE and is_racy:
        pytest.skip(f"{script.stem} missed its race")
    assert status == HELD, "the set-up is broken"


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(it, marks=MARKS["fixed" if CONTROL else state])
        for it, state in STATES.items()
    ],
)
def test_the_promise_holds(name: str) -> None:
    check(HERE / f"bugs/{name}.py", STATES[name] == "racy")


@pytest.mark.parametrize(
    "source", ["import missing", "def case(): 1 / 0", "raise SystemExit(1)"]
)
def test_a_broken_script_passes_for_no_bug(source: str, tmp_path: Path) -> None:
    script = tmp_path / "broken.py"
    script.write_text(source)
    with pytest.raises(AssertionError, match="the set-up is broken"):
        check(script, is_racy=True)


def test_each_script_has_a_state() -> None:
    assert {it.stem for it in HERE.glob("bugs/*.py")} == set(STATES)


def test_the_known_issues_name_just_the_expected_failures() -> None:
    expected = {name for name, state in STATES.items() if state != "fixed"}
    for file in [
        *REPO.glob("crates/*/tests/**/*.rs"),
        *REPO.glob("crates/*/src/**/*.rs"),
        *REPO.glob("tests/cluster/*.rs"),
    ]:
        panics = r"#\[should_panic.*\s+(?:async )?fn (\w+)"
        expected |= set(re.findall(panics, file.read_text())) - PANIC_BY_DESIGN
    issues = (REPO / "docs/limits.md").read_text()
    issues += (REPO / "docs/assumptions.md").read_text()
    # Names of tests have at least four words, unlike those of errors and settings.
    assert set(re.findall(r"`((?:[a-z0-9]+_){3,}[a-z0-9]+)`", issues)) == expected
    for file in [*REPO.glob("python/tests/*.py"), *REPO.glob("tests/web/*.py")]:
        is_linked = f"(../{file.relative_to(REPO)})" in issues
        assert is_linked == ("mark.xfail" in file.read_text()), file.name
