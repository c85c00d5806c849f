"""Why a call failed. After every error but `OutcomeUnknown`, an update has had no effect."""


class StillframeError(Exception):
    """A call to a node failed.

    `code` is the node's own error code, such as "no_quorum". When the node gave none, it is
    "unreachable", "no_answer", "connection_lost" or "bad_answer".
    """

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message


class Refused(StillframeError):
    """The node turned the request down. Mend the cause that `code` names before trying again."""


class Unavailable(StillframeError):
    """The node or its quorum could not be had in time. It is safe to try again."""


class OutcomeUnknown(StillframeError):
    """The update may have taken effect, or may yet.

    The client never sends it again, because a repeat could undo a newer update.
    """

    def __str__(self) -> str:
        return f"the update may or may not take effect: {self.message}"
