"""A real node lies once, through a proxy, and is then mended."""

import base64
import json
import threading
from contextlib import suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from harness import Cluster

import stillframe

FLOOR, CERTIFICATE = "stillframe-floor", "stillframe-certificate"


@pytest.mark.parametrize("lie", ["none", "round", "forged", "bare", "later roster", "seq"])
def test_a_mended_liar_can_be_used_again(
    cluster: Cluster, node: stillframe.Client, lie: str
) -> None:
    lies = [lie]

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            real = HTTPConnection(cluster.urls[0].removeprefix("http://"))
            asked = {it: self.headers[it] for it in (FLOOR, CERTIFICATE) if it in self.headers}
            real.request("GET", self.path, headers=asked)
            answer, told = real.getresponse(), lies.pop() if lies else "none"
            view = json.load(answer)
            head = {it: answer.headers[it] for it in (FLOOR, CERTIFICATE) if it in answer.headers}
            round_ = 1 << 36 if told == "later roster" else 10**9
            if told == "seq":
                view["slots"][1]["seq"] = 2
            elif told != "none":
                head[FLOOR] = f"{head[FLOOR][:32]}.{round_}"
            if told in ("forged", "later roster"):
                rest = base64.b64decode(head[CERTIFICATE])[8:]
                head[CERTIFICATE] = base64.b64encode(round_.to_bytes(8, "little") + rest).decode()
            elif told == "bare":
                del head[CERTIFICATE]
            self.send_response(answer.status)
            for pair in head.items():
                self.send_header(*pair)
            self.end_headers()
            self.wfile.write(json.dumps(view).encode())
            real.close()

    node.update("value")
    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with stillframe.Client(f"http://127.0.0.1:{proxy.server_port}", timeout=2) as client:
            client.scan()
            with suppress(stillframe.Unavailable):
                client.scan()
            assert client.scan().slots[0].value == b"value"
