# A restart of the bridge set a topic back

**Found by** a model tester.

**How it showed.** After a retained `idle` and an unretained `fault`, a restart of the bridge showed `idle` again.

**Cause.** A new process knew only the slot's newest message, so any other retained one was news.

**Fix.** The bridge saves hashes of each topic's earlier payloads before it writes the slot, and whether the newest was retained. A field in the slot was dropped on paper: it would take a full slot's room, and travel to every site.

**Test.** `mqtt_restart_takes_old_retained_message`, `a_restart_takes_a_retained_message_only_if_it_is_new`. The seeded model now restarts the bridge at any moment.

**Cost.** Up to 72 bytes written for each message, a sync every 5 s, and a file of up to 10 MB. With no file, as just after an upgrade, a message that was not marked as retained stays until the topic next speaks, and an error names it.
