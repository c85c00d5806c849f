# Evidence that lasts

Proof that a key had signed two values for one seq lived only in the core's memory. A rolling restart could erase it, and so did every change of roster.
No client could fetch it. These choices were made by argument, and none was measured against another.

## Where it is kept

| Option | |
|---|---|
| In the kernel's records | No answer rests on it, and it would change the disk format |
| In the header before each checkpoint | An idle node writes nothing, so a proof could wait for ever. With 199 liars each header grows by 42 KB |
| **A file of its own, `data/evidence`** | Chosen. Each line checks by itself, so the file needs no trust and no checksum |

Once a second the driver compares its proofs with the core's, and gives each what it lacks. That one step serves a start and a change of roster.
The price is that a blackout in the second after the first conviction can lose the proof, and that the simulator does not run this code.

A signature binds the roster's number. A seq names its roster, so a proof is checked under that number with the slot's present key.
It therefore needs no stored number and no old roster, and stops holding exactly when the key is replaced.

## How clients get it

The mark is one node's knowledge. Putting it in the view would make voters agree on who knows what, and would change the hash that saved proofs sign.
So a view's id does not fix its marks, and `since` cannot tell which a client has. It lists every marked slot each time, and each that was marked in any answer with that id.

Evidence travels in a scan's `proof`, not by a route of its own. Then `verify` can refuse a mark that has none, and there is one file to keep.
Exporting it needs a quorum, as any scan does.
