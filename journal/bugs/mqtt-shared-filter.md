# A restart with a shared filter emptied the slot

**Found by** a model tester.

**How it showed.** `$share/store/site/#` kept no topic, and `#` kept those of `$SYS`.

**Cause.** The bridge read filters otherwise than a broker does.

**Fix.** A shared filter stands for its plain one, and no wildcard matches a leading `$`.

**Test.** `filters_are_read_as_a_broker_reads_them`.

**Cost.** The bridge no longer takes a part of a group's messages. It gets them all.
