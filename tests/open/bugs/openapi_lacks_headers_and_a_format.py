"""`/openapi.json` describes the whole API.

Got: it lacks two headers, and the format of a scan whose values are sent ahead.
Control: only the path of a scan is looked for.
"""

import json

from harness.fleet import on_loopback, start
from harness.steps import CONTROL, Verdict, reach


def case() -> Verdict:
    [site] = start(on_loopback(1))
    api = reach(lambda: site.ask("GET", "/openapi.json"), "the node describes its API")
    scan = api["paths"]["/v1/scan"]
    wanted = (
        {"/v1/scan": api}
        if CONTROL
        else {"stillframe-held": api, "stillframe-floor": api, "cbor-seq": scan}
    )
    missing = [
        word for word, part in wanted.items() if word not in json.dumps(part).lower()
    ]
    return bool(missing), f"it lacks {missing}"
