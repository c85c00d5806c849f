"""Reads a scan whose values were handed over ahead, as "Values ahead" in docs/api.md tells a client to."""

from dataclasses import dataclass, field
from typing import Any

from .wire import cbor


def names(item: Any) -> list[tuple[int, int, bytes]]:
    if "round" in item and "held" not in item:
        return []  # A small view comes whole.
    return list(zip(item["numbers"], item["seqs"], item["digests"], strict=True))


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
            values |= zip(names(item), item["values"], strict=True)
            item, at = cbor(body, at)
        if "error" in item:
            return item, self
        by_name = {(slot, digest): value for (slot, _, digest), value in values.items()}
        for slot, seq, digest in names(item):
            mark = {"equivocated": True} if slot in item["equivocated"] else {}
            value = by_name[slot, digest]
            item["slots"].append({"slot": slot, "seq": seq, "digest": digest, "value": value} | mark)
        item["slots"].sort(key=lambda it: it["slot"])
        shown = {it["slot"]: it for it in item["slots"]}
        kept = {
            (slot, seq, digest): value
            for (slot, seq, digest), value in values.items()
            if slot in shown and (digest == shown[slot].get("digest") or seq > shown[slot]["seq"])
        }
        return item, Stock(item["held"], kept) if "held" in item else Stock()
