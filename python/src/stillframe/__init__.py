"""A client for Stillframe, a Byzantine-tolerant atomic snapshot store.

with stillframe.Client("http://127.0.0.1:7400") as node:
    node.update(b"hello")
    for slot in node.scan().slots:
        print(slot.slot, slot.seq, slot.value)
"""

from ._archive import Archive, AsyncArchive
from ._async_client import VALUE_BYTES_MAX, AsyncClient
from ._client import Client
from ._errors import OutcomeUnknown, Refused, StillframeError, Unavailable
from ._history import (
    Amounts,
    ArchiveStatus,
    Gap,
    KeptView,
    Ledger,
    LedgerRow,
    PastTotals,
    PastValue,
    PastView,
    Sale,
    SiteAmounts,
)
from ._pools import Holder, Reservation, Room
from ._totals import Sum, Totals
from ._types import Ack, NewKey, Proof, Slot, Status, View
from ._watch import AsyncWatch, Watch

__all__ = [
    "VALUE_BYTES_MAX",
    "Ack",
    "Amounts",
    "Archive",
    "ArchiveStatus",
    "AsyncArchive",
    "AsyncClient",
    "AsyncWatch",
    "Client",
    "Gap",
    "Holder",
    "KeptView",
    "Ledger",
    "LedgerRow",
    "NewKey",
    "OutcomeUnknown",
    "PastTotals",
    "PastValue",
    "PastView",
    "Proof",
    "Refused",
    "Reservation",
    "Room",
    "Sale",
    "SiteAmounts",
    "Slot",
    "Status",
    "StillframeError",
    "Sum",
    "Totals",
    "Unavailable",
    "View",
    "Watch",
]
