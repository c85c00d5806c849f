#!/usr/bin/env python3
"""Only what a quorum signed verifies.

Steps: save a scan with `proof=true` as CBOR and as JSON. Append to each first some junk, and then a second,
forged answer, whose value has been changed. Run `stillframe verify` on the four files.
Expected: all are refused. Got: both CBOR files are "Verified".
CONTROL=1 appends nothing, and then the files must verify.
"""

import base64

import lib


def case():
    lib.cluster()
    lib.put(0, b"sold 100 kW")
    wrong = []
    for format, spell in ("cbor", bytes), ("json", base64.b64encode):
        status, whole = lib.call(
            0, "/v1/scan?proof=true", headers={"Accept": f"application/{format}"}
        )
        forged = whole.replace(spell(b"sold 100 kW"), spell(b"sold 900 kW"))
        assert status == 200 and forged != whole
        tails = {"nothing": b""} | (
            {} if lib.CONTROL else {"junk": b"junk", "a forged answer": forged}
        )
        for name, tail in tails.items():
            with open("saved", "wb") as saved:
                saved.write(whole + tail)
            done = lib.run(
                lib.SF, "verify", "saved", "--roster", "c/roster.toml", check=False
            )
            assert tail or done.returncode == 0, (
                f"a whole answer does not verify: {done.stderr}"
            )
            if tail and done.returncode == 0:
                wrong.append(f"{format} + {name}")
    return wrong, f"{len(wrong)} files with trailing bytes verify {wrong}"


lib.main(case)
