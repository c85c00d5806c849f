"""The node answers as its OpenAPI description says, whatever it is sent."""

import subprocess
import sys
from pathlib import Path

from conftest import Cluster


def test_schemathesis_finds_nothing(cluster: Cluster, tmp_path: Path) -> None:
    command = [
        Path(sys.executable).with_name("schemathesis"),
        f"--config-file={Path(__file__).with_name('schemathesis.toml')}",
        "run",
        f"{cluster.url(3)}/openapi.json",
        f"--header=Authorization: Bearer {cluster.token}",
    ]
    subprocess.run(command, cwd=tmp_path, check=True)
