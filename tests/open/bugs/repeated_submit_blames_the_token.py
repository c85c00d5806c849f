"""`roster submit` is safe to repeat, and then says that the change is in force.

Steps: the operator replaces the operator's key, and submits that twice, with a token that can only read.
Got: the repeat blames the token. See journal/bugs/repeated-submit-blames-the-token.md.
Control: no token is given.
"""

import json

from harness.fleet import PROGRAM, on_loopback, roster, sign, start
from harness.steps import CONTROL, Verdict, must, need, reach


def case() -> Verdict:
    [site] = on_loopback(1)
    for name in "write", "read":
        (site.dir / name).touch(mode=0o600)
        (site.dir / name).write_text(f"a-token-with-which-a-client-can-{name}")
    settings = site.dir / "node.toml"
    guarded = '[api]\ntoken_file = "write"\nread_token_file = "read"'
    settings.write_text(settings.read_text().replace("[api]", guarded))
    start([site])
    sign("operator", "--new-key=new.key")
    options = [] if CONTROL else ["--token-file", site.dir / "read"]
    said = []

    def submit() -> bool:
        done = roster("submit", *options, at=site)
        said.append(done.stdout + done.stderr)
        return "in force" in said[-1] or "can only read" in said[-1]

    reach(submit, "the change is submitted")
    reach(submit, "the repeat is answered")
    status = "status", "--json", "--node", site.url, "--token-file", site.dir / "read"
    need(json.loads(must(PROGRAM, *status))["roster"] > 0, "the change is in force")
    return "can only read" in said[-1], f"the repeat said: {said[-1]}"
