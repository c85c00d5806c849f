# Chosen slots

**The problem.** A dispatcher that needs 20 slots had to fetch all of them, and a saved proof showed every site's value.

## The proof

A Merkle tree of slots would give paths of 450 bytes at 10,000 slots, but would change what every certificate signs. A view's hash is BLAKE3, which is already a tree over chunks of 1,024 bytes.
A path through that tree takes about 1 KB more, and certificates and saved proofs stay as they are. It does show the seqs and digests of up to 25 neighbours on each side, so a value with few possible forms can be guessed.

## `since`

A part has the id of its whole view. So a client that held slots 0-19 and asked for 0-40 since that id would have been sent none of 20-40. The node now remembers a view together with the choice that it was sent with,
and the answer repeats the choice so that Python can tell too. The test of this found that the node noted the view that it was about to send before it looked the `since` up, so it matched a choice that it had never sent.

## Checking a history

The checker sorts whole views into a chain, and gives each scan its rank. A part has no rank, since its view may have been returned nowhere.

| Option | Verdict |
|---|---|
| Compare parts in pairs | Misses three parts that each suit the other two, and no one chain |
| Record the view's id, and order by round | Trusts the node's id, and a round can have several views |
| **Look for a cycle** | Chosen. A scan follows each version that it shows, and precedes the slot's next. Real time and rounds add a few edges an operation |

Rounds and real time are searched apart. Together they would reject two scans of equal views whose rounds fall, which no promise forbids.
On 3,000 damaged histories with parts, the verdict equals that of the Porcupine checker every time.
