# One large retained message on a slow link blocked the bridge

**Found by** a model tester.

**How it showed.** It reconnected every 10 s, and saved nothing.

**Cause.** The library hung up on an unanswered ping even while bytes arrived.

**Fix.** Any byte shows that the broker is there.

**Test.** `a_slow_message_is_awaited_while_its_bytes_come_and_silence_is_not`.

**Cost.** None.
