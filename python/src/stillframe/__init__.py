"""A client for Stillframe, a Byzantine-tolerant atomic snapshot store.

with stillframe.Client("http://127.0.0.1:7400") as node:
    node.update(b"hello")
    for slot in node.scan().slots:
        print(slot.slot, slot.seq, slot.value)
"""

from ._archive import Archive, AsyncArchive
from ._async_client import VALUE_BYTES_MAX, AsyncClient
from ._bids import Decision, Doubt, Holding, Leg, Outlook, Pool, Remainder, Short, Span, Usage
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
    "Decision",
    "Doubt",
    "Gap",
    "Holder",
    "Holding",
    "KeptView",
    "Ledger",
    "LedgerRow",
    "Leg",
    "NewKey",
    "OutcomeUnknown",
    "Outlook",
    "PastTotals",
    "PastValue",
    "PastView",
    "Pool",
    "Proof",
    "Refused",
    "Remainder",
    "Reservation",
    "Room",
    "Sale",
    "Short",
    "SiteAmounts",
    "Slot",
    "Span",
    "Status",
    "StillframeError",
    "Sum",
    "Totals",
    "Unavailable",
    "Usage",
    "View",
    "Watch",
]
