"""The node answers as its OpenAPI description says, whatever it is sent."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import harness
import pytest
import stillframe
from conftest import Cluster


@pytest.mark.parametrize("is_choice_sound", [False, True])
def test_schemathesis_finds_nothing(
    cluster: Cluster, tmp_path: Path, is_choice_sound: bool
) -> None:
    description, only = json.loads(cluster.call(3, "/openapi.json")), []
    # Random text is hardly ever a choice of slots, and its refusal would hide any other fault.
    for path, method in [
        ("/v1/scan", "get"),
        ("/v1/update-then-scan", "post"),
        ("/v1/total", "get"),
    ] * is_choice_sound:
        parameters = description["paths"][path][method]["parameters"]
        [slots] = [it for it in parameters if it["name"] == "slots"]
        slots["schema"] = {"type": "string", "enum": ["0", "3", "0-3", "2,0-1"]}
        only += [f"--include-path={path}", "--mode=positive"]
    (tmp_path / "openapi.json").write_text(json.dumps(description))
    command = [
        Path(sys.executable).with_name("schemathesis"),
        f"--config-file={Path(__file__).with_name('schemathesis.toml')}",
        "run",
        "openapi.json",
        f"--url={cluster.url(3)}",
        f"--header=Authorization: Bearer {cluster.token}",
        *only,
    ]
    hooks = {"SCHEMATHESIS_HOOKS": str(Path(__file__).with_name("checks.py"))}
    subprocess.run(command, cwd=tmp_path, env=os.environ | hooks, check=True)


def test_schemathesis_finds_nothing_at_an_archive(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.change(0, "pool", "line", "--limit=9", "--rating=9")
    with (
        harness.archive_of(cluster, tmp_path / "archive") as (url, _),
        cluster.client(0) as site,
        stillframe.Archive(url) as archive,
    ):
        site.update('{"kw": 5}')
        assert site.reserve("line", 0, 1)
        harness.wait_for("the sale", lambda: archive.ledger("line", 0, 1).kept)
        command = [
            Path(sys.executable).with_name("schemathesis"),
            f"--config-file={Path(__file__).with_name('archive.toml')}",
            "run",
            f"{url}/openapi.json",
        ]
        subprocess.run(command, cwd=tmp_path, check=True)


def test_the_manuals_typescript_compiles_and_runs(
    cluster: Cluster, tmp_path: Path
) -> None:
    manual = (Path(__file__).parents[2] / "docs/clients.md").read_text()
    section = manual.split("## TypeScript")[1].replace(
        "http://127.0.0.1:7400", cluster.url(0)
    )
    commands, program = re.findall(r"```\w+\n(.*?)```", section, re.DOTALL)
    (tmp_path / "package.json").write_text("{}")
    (tmp_path / "app.mts").write_text(program)
    command = ["sh", "-ec", commands]
    printed = subprocess.check_output(command, cwd=tmp_path, text=True)
    assert re.search(r'^0 \d+ {"charge": 0.82}$', printed, re.MULTILINE), printed


def test_no_format_without_a_schema_hides_the_type_of_an_answer(
    cluster: Cluster,
) -> None:
    for path, methods in json.loads(cluster.call(0, "/openapi.json"))["paths"].items():
        for operation in methods.values():
            formats = operation["responses"].get("200", {}).get("content", {})
            assert len({"schema" in it for it in formats.values()}) <= 1, path
