"""An update that its client has given up does not undo the client's next one.

Steps: the network holds back an HTTP update that has no ticket. The client gives up, and saves a newer value.
Got: the first arrives, and replaces it. See journal/bugs/late-update-undoes-newer.md.
Control: the first never arrives.
"""

import socket
import time

from harness.fleet import on_loopback, start, value
from harness.network import MIDDLE
from harness.steps import CONTROL, SET_UP_SECONDS, Verdict, within


def case() -> Verdict:
    [site] = start(on_loopback(1))
    with socket.create_connection(("127.0.0.1", site.api_port)) as held:
        MIDDLE.drop(f"tcp sport {held.getsockname()[1]}")
        held.sendall(
            b"PUT /v1/slot HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 3\r\n\r\nold"
        )
        time.sleep(5)
        site.save(b"new")
        if not CONTROL:
            MIDDLE.drop()
        is_undone = within(SET_UP_SECONDS, lambda: value(site.view(), 0) == b"old")
    return is_undone, f"the older value replaced the newer: {is_undone}"
