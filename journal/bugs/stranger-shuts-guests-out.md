# A stranger shut every guest out

**Found by** a model tester. After a stranger had sent each voter 155 KB, every call at every guest failed, for minutes after it had left.

**Cause.** The gateway charged a message's announced length to the one budget of all guests, before it knew the key and before any of the message had come. The debt outlived the connection.

**Fix.** Nothing is read until the core has judged the key. A message is then paid for in pieces of 2 KiB as they arrive, and connections take turns. One that ends while it waits has cost nothing.

**Cost.** A new connection waits for one more turn of the gateway's thread.

**Test.** `messages_that_were_only_announced_leave_no_debt`
