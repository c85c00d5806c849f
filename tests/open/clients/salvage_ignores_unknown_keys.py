#!/usr/bin/env python3
"""Any undocumented query key under /v1/ is refused by name.

Steps: ask every route under /v1/ that /openapi.json lists, with `?bogus=1`.
Expected: 400, with a message that names `bogus`. Got: /v1/roster/salvage answers 200.
CONTROL=1 leaves that route out.
"""

import http.client

import lib


def case():
    lib.cluster()
    lib.put(0, b"first")
    paths = lib.get(0, "/openapi.json")["paths"]
    routes = [
        (method.upper(), path)
        for path in paths
        for method in paths[path]
        if path.startswith("/v1/")
    ]
    routes = [route for route in routes if not (lib.CONTROL and "salvage" in route[1])]
    assert len(routes) >= 7
    wrong = []
    for method, path in routes:
        connection = http.client.HTTPConnection("127.0.0.1", lib.API, timeout=20)
        connection.request(method, f"{path}?bogus=1")
        answer = connection.getresponse()
        if answer.status != 400 or b"bogus" not in answer.read():
            wrong.append(f"{method} {path}: {answer.status}")
    return (
        wrong,
        f"{len(wrong)} of {len(routes)} routes do not refuse an unknown key {wrong}",
    )


lib.main(case)
