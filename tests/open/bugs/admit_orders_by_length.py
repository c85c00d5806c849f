"""`roster admit` gives out slots in the order of the keys' names.

Got: shorter names come first. Control: the names are of one length.
"""

import os
import re
import shutil

from harness.fleet import PROGRAM, on_loopback, sign
from harness.steps import (
    CONTROL,
    Verdict,
    must,
    need,
)


def case() -> Verdict:
    on_loopback(1)
    os.mkdir("keys")
    names = ["elm-inn" if CONTROL else "elm-bakery", "oak-inn"]
    for name in names:
        must(PROGRAM, "keygen", "--dir", name)
        shutil.copy(f"{name}/public.key", f"keys/{name}.key")
    said = sign("admit", "--light", "../keys")
    slots = [
        int(need(re.search(rf"slot (\d+)\b.*{it}", said), "each slot is named")[1])
        for it in names
    ]
    return slots != sorted(slots), f"{names} have the slots {slots}"
