#!/usr/bin/env python3
"""A crowd with no token slows its own kind, and shuts out no client with the token.

Steps: node 0 of 4 has TLS and a token. For 15 s, 8,000 connections (CROWD) from 127.0.0.2 each send a TLS
ClientHello for P-384 (CURVE), wait until the node closes them, and dial again. Meanwhile new clients with the
token come from 127.0.0.1, one after another: `stillframe update`, and plain HTTPS, as curl and Python use it.
Expected: each is answered within 1 s. Got: most fail at their deadline of 5 s.
CONTROL=1 has no crowd.
"""

import http.client
import os
import resource
import select
import socket
import ssl
import struct
import threading
import time
from multiprocessing import Process

import lib

CROWD, PROCESSES, SECONDS = (
    0 if lib.CONTROL else int(os.environ.get("CROWD", "8000")),
    2,
    15,
)
TOKEN = os.urandom(16).hex()


def crowd(count, hello):
    poll, sockets = select.epoll(), {}

    def dial():
        new = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        new.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        new.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT
        new.bind(("127.0.0.2", 0))
        new.connect_ex(("127.0.0.1", lib.API))
        sockets[new.fileno()] = new
        poll.register(new, select.EPOLLOUT)

    for _ in range(count):
        dial()
    end = time.monotonic() + SECONDS
    while time.monotonic() < end:
        for number, events in poll.poll(0.1):
            try:
                if events != select.EPOLLOUT:
                    raise ConnectionError
                sockets[number].send(hello)
                poll.modify(number, select.EPOLLRDHUP)
            except OSError:
                sockets.pop(number).close()
                dial()


def by_command():
    options = (
        "--node",
        f"https://127.0.0.1:{lib.API}",
        "--token-file",
        "api.token",
        "--ca-file",
        "api.crt",
    )
    return lib.run(lib.SF, "update", "x", *options, check=False).returncode == 0


def by_https():
    trust = ssl.create_default_context(cafile="api.crt")
    connection = http.client.HTTPSConnection(
        "127.0.0.1", lib.API, timeout=5, context=trust
    )
    try:
        connection.request(
            "PUT", "/v1/slot", b"x", {"Authorization": f"Bearer {TOKEN}"}
        )
        return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False


def case():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    assert most > CROWD // PROCESSES + 100, "the limit on open files is too low"
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    lib.init()
    lib.run(
        *[
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-keyout",
            "api.key",
            "-out",
            "api.crt",
            "-subj",
            "/CN=node",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-addext",
            "basicConstraints=critical,CA:FALSE",
        ]
    )
    with open(os.open("api.token", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
        file.write(TOKEN)
    files = {
        "tls_certificate": "api.crt",
        "tls_key": "api.key",
        "token_file": "api.token",
    }
    lib.start(
        0,
        options=[
            f"--set=api.{key}={os.path.abspath(file)}" for key, file in files.items()
        ],
    )
    lib.start(1, 2, 3)
    lib.until(lambda: by_https() and by_command(), "an update succeeds")

    hello, context = ssl.MemoryBIO(), ssl.create_default_context()
    context.set_ecdh_curve(os.environ.get("CURVE", "secp384r1"))
    try:
        context.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="node").do_handshake()
    except ssl.SSLWantReadError:
        hello = hello.read()
    crowds = [
        Process(target=crowd, args=(CROWD // PROCESSES, hello))
        for _ in range(PROCESSES)
    ]
    for process in crowds:
        process.start()
    waits, end = {by_command: [], by_https: []}, time.monotonic() + SECONDS - 1

    def come(client):
        while (start := time.monotonic()) < end:
            waits[client].append((client(), time.monotonic() - start))
            time.sleep(0.1)

    threads = [threading.Thread(target=come, args=(client,)) for client in waits]
    [thread.start() for thread in threads]
    [running.join() for running in threads + crowds]
    assert not any(process.exitcode for process in crowds), "the crowd failed"
    late = lambda calls: sum(not ok or wait > 1 for ok, wait in calls)
    seen = [
        f"{client.__name__}: {late(calls)} of {len(calls)} late, {sum(not ok for ok, _ in calls)} failed, "
        f"longest {max(wait for _, wait in calls):.2f} s"
        for client, calls in waits.items()
    ]
    # One slow call can be the machine's doing.
    return sum(
        map(late, waits.values())
    ) > 1, f"{CROWD} tokenless connections; {'; '.join(seen)}"


lib.main(case)
