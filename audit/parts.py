"""Checks scans of chosen slots. Each must be part of a fresh view on the chain of all the others."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from operator import attrgetter

from .record import Part, Update, View

Answer = Update | View | Part


def seqs_of(answer: Answer) -> dict[int, int]:
    if isinstance(answer, Update):
        return {answer.node: answer.seq}
    if isinstance(answer, View):
        return dict(enumerate(answer.seqs))
    return {slot: seq for slot, (seq, _) in answer.entries.items()}


def off_the_chain(parts: list[Part], chain: list[View]) -> Iterator[tuple[Part, View]]:
    """Pairs each part with a view that is newer in one of its slots and older in another, if there is one."""
    columns = list(zip(*(view.seqs for view in chain), strict=True))
    for part in parts:
        seqs = seqs_of(part).items()
        first_newer = min(bisect_right(columns[slot], seq) for slot, seq in seqs)
        if any(first_newer < bisect_left(columns[slot], seq) for slot, seq in seqs):
            yield part, chain[first_newer]


def stale(
    scans: list[View] | list[Part], answers: list[Answer], margin: int
) -> Iterator[tuple[Answer, Answer]]:
    """Pairs each scan with an answer that had come before it began, and that it does not cover."""
    answers, at = sorted(answers, key=attrgetter("end")), 0
    highest: dict[int, tuple[int, Answer]] = {}
    for scan in sorted(list[Answer](scans), key=attrgetter("start")):
        while at < len(answers) and answers[at].end + margin < scan.start:
            for slot, seq in seqs_of(answers[at]).items():
                if slot not in highest or seq > highest[slot][0]:
                    highest[slot] = seq, answers[at]
            at += 1
        for slot, seq in seqs_of(scan).items():
            if slot in highest and seq < highest[slot][0]:
                yield scan, highest[slot][1]
                break
