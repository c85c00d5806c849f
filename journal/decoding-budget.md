# One budget for all that a message decodes to

**Problem.** [Three bytes on the wire became 264 in memory](bugs/dense-messages-fill-memory.md), and four became 96. Any list whose items outgrow their encoding does this, so a cap for each list would leave the next one open.

| Option | Outcome |
|---|---|
| A cap on the count of each list | Not built. Each needs its own argument about true senders, and a new list has none |
| A global allocator that counts, and a reader that stops at a limit | Not built. Nothing could escape it, but it needs `unsafe`, and the simulator and the program would refuse different messages |
| A reader that charges each field a fixed amount | Not built. It must charge the dearest type's 64 bytes for every field, so a true view of 100,000 slots would need about 100 MB |
| Smaller edits, in boxes | Not built. The least is 72 bytes for 3, which is 24 MB for one change |
| **Each list pays `count * size_of` before it is allocated** | Chosen. It is exact, and a refusal allocates nothing |

**The budget** is twice the message's length, and 2 MiB. So it follows the caps on lengths, which follow the roster and the sender, and no decoder needs a roster. Long true lists take at most twice their encoding.
Denser ones are short: the densest is 10,550 empty parts of tags, which 199 lying hubs among 600 voters can make a correct gateway pass on. They take 1.7 MB, so a first guess of 1 MiB was too little.

**Changes get no budget.** A true one may be as dense as a forged one: a megabyte of single labels takes about 40 MB, and must be taken. Nor can a decoder check the signature, since a later change may be signed by a later key.
So edits are parsed one at a time and kept encoded. They are hashed and compared in that form, and decoded when `Edition::apply` reads them, after its check.

**A list can forget to pay.** So the test knows no type. It finds each kind and each list by answering the decoder's reads, which gives 2,225 lists with their kinds of item, fills each to 3 MiB, and weighs the peak.
Its first form took every letter of a string for a tag, and never ended. Cells are a list inside a string of bytes, and have a case of their own.
