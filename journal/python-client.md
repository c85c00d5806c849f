# The Python client's transport

It needed a blocking and an asyncio client, deadlines on whole calls, and cheap scans of 600 slots. Medians below are for 2 KB values
from the node's HTTP server with no protocol behind it, on a busy 32-core machine.

| Step, in ms | 16 slots | 600 slots |
|---|---|---|
| Fetch JSON with httpx | 0.53 | 3.2 |
| Fetch JSON with aiohttp | 0.27 | 0.89 |
| Decode JSON with the standard library | 0.20 | 4.3 |
| Decode JSON with msgspec | 0.04 | 1.2 |
| Decode CBOR with cbor2, and check it with msgspec | 0.01 | 0.22 |

httpx has both kinds of client, but its blocking timeouts apply to each read and not to the call. So the client is aiohttp, and
the blocking one runs it on a thread, at about 0.3 ms a call. aiohttp repeats a PUT whose connection was lost, which could undo a newer
update, and a middleware stops that.

The first version (1883a3e) took 7.1 ms for a 600-slot scan, though its steps add up to 2.1. The rest was page faults: the C
allocator gave the memory back after each scan.

| A whole scan, with the last view dropped / kept | ms | Page faults |
|---|---|---|
| JSON, chunks joined | 6.7 / 6.5 | 848 / 749 |
| JSON, one buffer of the stated length | 2.9 / 3.1 | 1 / 3 |
| JSON, a reused buffer | 5.0 / 4.4 | 412 / 144 |
| CBOR, chunks joined | 3.6 / 1.5 | 543 / 3 |
| CBOR, one buffer of the stated length | 4.3 / 1.5 | 752 / 4 |
| CBOR, a reused buffer | 1.4 / 1.3 | 78 / 3 |

JSON in one buffer was kept, until [larger views were timed](interfaces.md). CBOR in a reused buffer would save under 1% of a core at five scans a second. It would add a dependency,
a pool of buffers and a second format, since a watch needs JSON's line ends to skip views without decoding them.
