"""What the operator's command shows to one site opens no other.

Steps: the operator runs `roster withdraw` by way of a false site, which passes it on to a node that needs a token.
That site later sends the same requests again.
Got: it reads a value that was written since.
Control: the operator goes straight to the node.
"""

import base64
import contextlib
import socket

from harness.fleet import PROGRAM, Site, on_loopback, roster, sign, start
from harness.steps import CONTROL, Verdict, background, must, reach, within

SECRET = b"written afterwards"


def copy(source: socket.socket, sink: socket.socket | None, kept: bytearray) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            kept += data
            if sink:
                sink.sendall(data)


def case() -> Verdict:
    (node,), false_site, said = on_loopback(1), Site(1), []
    token, settings = node.dir / "token", node.dir / "node.toml"
    token.touch(mode=0o600)
    token.write_text("a-token-that-only-this-site-has")
    guarded = settings.read_text().replace("[api]", '[api]\ntoken_file = "token"')
    settings.write_text(guarded)
    start([node])
    address = "127.0.0.1", node.api_port
    listener = socket.create_server(("127.0.0.1", false_site.api_port))

    def pass_on() -> None:
        while True:
            near, far = listener.accept()[0], socket.create_connection(address)
            said.append(bytearray())
            background(copy, near, far, said[-1])
            background(copy, far, near, bytearray())

    background(pass_on)
    sign("move", 0, "--region=north")
    way = node if CONTROL else false_site
    reach(lambda: roster("withdraw", at=way).returncode == 0, "it is withdrawn")
    options = "--node", node.url, "--token-file", token, "--timeout-ms=60000"
    must(PROGRAM, "update", SECRET.decode(), *options)

    heard = bytearray()
    for requests in said:
        connection = socket.create_connection(address)
        connection.sendall(requests)
        background(copy, connection, None, heard)
    has_read = within(20, lambda: SECRET in heard or base64.b64encode(SECRET) in heard)
    return has_read, f"the false site has read the later value: {has_read}"
