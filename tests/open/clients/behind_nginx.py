#!/usr/bin/env python3
"""A watch passes through nginx's default settings, and exit 3 means that an update may take effect.

Steps: put nginx, with nothing but `proxy_pass`, before node 0. Check that plain HTTP/1.1 updates, scans and
watches pass. Then run `stillframe update`, `scan`, `status` and `watch --count 1` through it.
Expected: each works, or is refused with exit 1, no effect and a message that names HTTP/2 as the cause.
Got: all fail and blame the node or the URL, and `update` exits 3 though no request left nginx.
CONTROL=1 points the commands at the node itself.
"""

import http.client
import os
import re

import lib

PROXY = 100


def case():
    lib.cluster()
    here = os.getcwd()
    folders = "".join(
        f"{kind}_temp_path {here}/t; "
        for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    )
    with open("nginx.conf", "w") as conf:
        conf.write(f"""daemon off; master_process off; user root; pid {here}/pid; events {{}}
            http {{ access_log {here}/access; {folders}
              server {{ listen 127.0.0.1:{lib.API + PROXY}; location / {{ proxy_pass {lib.url(0)}; }} }} }}""")
    lib.spawn("nginx", "-e", f"{here}/errors", "-c", f"{here}/nginx.conf")
    lib.ready(PROXY)
    lib.put(PROXY, b"first")
    assert lib.value(PROXY, 0) == b"first"
    watch = http.client.HTTPConnection("127.0.0.1", lib.API + PROXY, timeout=10)
    watch.request("GET", "/v1/watch")
    assert b"round" in watch.getresponse().readline()

    exits, faults = {}, []
    for command in (
        ("update", "second"),
        ("scan",),
        ("status",),
        ("watch", "--count", "1"),
    ):
        done = lib.run(
            lib.SF,
            *command,
            "--node",
            lib.url(0 if lib.CONTROL else PROXY),
            check=False,
        )
        print(command[0], "exits", done.returncode, done.stderr.strip())
        exits[command[0]] = done.returncode
        if done.returncode and not (
            done.returncode == 1 and re.search(r"HTTP/(2|1\.1)", done.stderr)
        ):
            faults.append(command[0])
    took_effect = lib.value(1, 0) == b"second"
    if took_effect != (exits["update"] == 0):
        faults.append("update")
    return (
        faults,
        f"{len(set(faults))} of 4 commands fail with no true reason; exits {exits}; update took effect: {took_effect}",
    )


lib.main(case)
