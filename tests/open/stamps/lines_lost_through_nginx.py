#!/usr/bin/env python3
"""With no fault, `update --lines` through nginx fails lines that it never sent, the last ones too.

Trigger: nginx with `http2` ends a connection gracefully after 1,000 requests. A line now takes two,
so a feed of 600 lines meets that limit. Release 0.2.0 meets it past 1,000 lines.
Cause: `Transport::send` in crates/client/src/transport.rs fails each request that is queued on a
closing connection, or that GOAWAY refused, though it had no effect and could go on a new one.
CONTROL=1: the command talks to the node itself.
"""

import lib

FEEDS, LINES = 10, 600


def case(cluster):
    kinds = "client_body", "proxy", "fastcgi", "scgi", "uwsgi"
    folders = "".join(f"{kind}_temp_path {cluster.dir}/{kind};" for kind in kinds)
    with open(f"{cluster.dir}/nginx.conf", "w") as file:
        file.write(f"""daemon off; master_process off; pid {cluster.dir}/nginx.pid; events {{}}
            http {{ access_log off; {folders}
                server {{ listen 127.0.0.1:{lib.PROXY_PORT} http2;
                          location / {{ proxy_pass {lib.url(0)}; }} }} }}""")
    cluster.spawn("nginx", "-e", "stderr", "-c", f"{cluster.dir}/nginx.conf")
    node = f"--node={lib.url(0) if lib.CONTROL else lib.PROXY_URL}"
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
