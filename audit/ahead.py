"""Reads a scan whose values were handed over ahead, as "Values ahead" in docs/api.md tells a client to."""

from dataclasses import dataclass, field
from typing import Any

from .wire import cbor


@dataclass(frozen=True)
class Stock:
    """What a client keeps between scans. It never changes, so scans that overlap can each build on one."""

    token: str = "none"
    values: dict[tuple[int, int, bytes], bytes] = field(default_factory=dict)  # By slot, seq and digest.

    def read(self, body: bytes) -> tuple[Any, "Stock"]:
        """The answer's last item with its values filled in, and what to keep for the next scan.

        This client keeps all that it should, so a view that names any other value raises `KeyError`.
        """
        values, (item, at) = dict(self.values), cbor(body)
        while at < len(body):
            values |= {(it["slot"], it["seq"], it["digest"]): it["value"] for it in item["slots"]}
            item, at = cbor(body, at)
        if "error" in item:
            return item, self
        by_name = {(slot, digest): value for (slot, _, digest), value in values.items()}
        for it in item["slots"]:
            if "digest" in it:
                it["value"] = by_name[it["slot"], it["digest"]]
        shown = {it["slot"]: it for it in item["slots"]}
        kept = {
            (slot, seq, digest): value
            for (slot, seq, digest), value in values.items()
            if slot in shown and (digest == shown[slot].get("digest") or seq > shown[slot]["seq"])
        }
        return item, Stock(item["held"], kept) if "held" in item else Stock()
