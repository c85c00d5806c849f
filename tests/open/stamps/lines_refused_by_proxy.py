#!/usr/bin/env python3
"""With no fault, `update --lines` fails lines that a proxy with a low stream limit turned away.

docs/api.md asks only that a proxy speak HTTP/2. Some of the lines are called "may or may not take
effect", though they had none, and the slot can end on an older line.
Trigger: nginx with `http2_max_concurrent_streams 16`, 50 ms away. The client sends up to 100 requests
on a new connection before it has read that limit, and nginx answers the rest with REFUSED_STREAM.
Cause: `is_turned_away` in crates/client/src/transport.rs knows GOAWAY, but not REFUSED_STREAM.
CONTROL=1: nginx has its default limit, 128.
"""

import time

import lib

FEEDS, LINES, NGINX_PORT = 5, 600, 7501


class FarPath(lib.SlowPath):
    """A connection's first answer takes 50 ms."""

    def _answer(self, node, client):
        time.sleep(0.05)
        super()._answer(node, client)


def case(cluster):
    kinds = "client_body", "proxy", "fastcgi", "scgi", "uwsgi"
    folders = "".join(f"{kind}_temp_path {cluster.dir}/{kind};" for kind in kinds)
    with open(f"{cluster.dir}/nginx.conf", "w") as file:
        file.write(f"""daemon off; master_process off; pid {cluster.dir}/nginx.pid; events {{}}
            http {{ access_log off; {folders}
                http2_max_concurrent_streams {128 if lib.CONTROL else 16};
                server {{ listen 127.0.0.1:{NGINX_PORT} http2;
                          location / {{ proxy_pass {lib.url(0)}; }} }} }}""")
    cluster.spawn("nginx", "-e", "stderr", "-c", f"{cluster.dir}/nginx.conf")
    FarPath().port = NGINX_PORT
    node = f"--node={lib.PROXY_URL}"
    lib.wait_for("nginx", lambda: cluster.command("status", node).returncode == 0, 20)

    failed = behind = 0
    for feed in range(FEEDS):
        lines = [f"feed {feed} line {number}" for number in range(LINES)]
        done = cluster.command("update", "--lines", node, input="\n".join(lines))
        failed += done.returncode != 0
        behind += lib.slot(0)[1] != lines[-1]
    return (
        failed,
        f"{failed} of {FEEDS} feeds failed, and {behind} left the slot on an older line",
    )


lib.run(case)
