# A grant is saved before it is answered

## The problem

A site answered a grant as soon as a view had room for its claim, and marked it in a later write. A crash in between left the same list as a claim that had lost. Four bugs came of that:
[power stayed unsold](bugs/undecided-claim-stays.md), [a give-back lowered a delivered past](bugs/unmarked-grant-loses-its-past.md), and a ledger called a sale `undecided` after a crash, [the more so while the roster changed](bugs/mark-waits-for-a-steady-roster.md).
We had argued that marking first only moves the doubt to between the mark and the answer. That was wrong: a mark with no answer is a lost answer, which a repeat settles. An answer with no mark cannot be settled by anybody.

## The rule

The desk answers once the write with the mark is acknowledged (C2). So a process that has taken the slot withdraws every claim that is still undecided (C3). It does so at its first call or update, and not at its start, since a standby that wrote unasked would stop its original.

| Question | Options | Chosen |
|---|---|---|
| How a list says that its writer marks first | A flag, of which reservations have none to spare. A new layout, which 0.5.0 takes for garbled. Or the head's round, which 0.5.0 always sets to that of its youngest claim | The last: it is one higher. That costs no byte, and 0.5.0 reads the same ages |
| What is never withdrawn | | A claim of 0.5.0, any claim under wire version 8, and one from before a restart, which may have lost the mark |
| Whether rivals may pass over a dead site's claim | After so many rounds | No. Its mark can land at any time, and then two marks exceed the limit. `verify` of 0.5.0 would also reject the rival's receipt |

## What went wrong on the way

- **A change of the roster between the judgment and the mark.** The search of orders at once had a site sell 6 under a rating that had just fallen to 4. By reading, a standby could also have withdrawn the claim meanwhile. Such a bid is now judged again.
- **The receipt.** A rival can ask while the mark is saved, so the answering view may have no room. The clerk keeps the view that had.
- **A dead process's mark can land late,** and be hidden by its successor, which then withdraws the claim. A ledger that sees the claim undecided again forgets that mark. One that misses that view kept a sale that nobody made, and [now marks it](bugs/ledger-keeps-what-was-undone.md).
- **A light site's value came between the two writes,** and used the credit that was meant for the mark. Its values now wait for two entries of claims, and a voter's for one as before.

## Cost

A grant takes two acknowledgments where it took one. A contest of up to 40 rivals still ends within four. Calls that overlap still share their writes. A site that calls in turn gets one grant for two writes, where its mark could share the next claim's.
At a light site that is two gaps. Refusals, repeats and give-backs cost the same. A process whose site has claims makes one more scan after its first update.
