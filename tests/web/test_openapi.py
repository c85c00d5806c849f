"""The node answers as its OpenAPI description says, whatever it is sent."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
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
