# Guests' unfinished messages filled a voter's memory

**Found by** a model tester. 400 observers each sent all but the last byte of two longest messages, which took a voter to 496 MiB.

**Cause.** The cap on the gateway's memory counted only whole asks.

**Fix.** A message's buffer grows as its bytes come. Beyond 8 MiB in all, the seat that has held the most for the longest is closed. Answers count until they have left the process.

**Cost.** None for guests whose asks arrive at once.

**Test.** `unfinished_messages_give_way_when_they_hold_too_much`
