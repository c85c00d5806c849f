# A shard could be longer than any message

**Found by** a model tester, from reading.

**How it showed.** Among four voters, a shard has half of its batch. One of 4,000 full light entries was longer than `Message::bytes_max`, so no voter could have fetched it after a blackout. No such fleet was run.

**Cause.** The limit allowed 1,536 bytes for each slot, and a light site's value and claims can take 4,096.

**Fix.** The limit now allows for each light site's share of a shard. It is unchanged where three or more shards are needed.

**Test.** `a_shard_of_the_longest_entries_of_many_light_sites_fits_in_a_message`.

**Cost.** Where one or two shards make a batch and there are light sites, any peer may send a longer message. The caps on queues and on unfinished messages each have room for one or two of the longest, so they grow with it.
