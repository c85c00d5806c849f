# A peer that stopped reading shrank packets until a restart

**Found by** a model, by reading, and by a trial on a plain socket.

**Cause.** Linux ends a connection after `TCP_USER_TIMEOUT` also when the peer's window stays closed. A node took that for lost large packets if the peer still answered by UDP, as one with a starved driver does.
After eight such peers it used small segments with everyone. The starved end drew the same conclusion when it was asked to dial again.

**Fix.** The sender shrinks packets only if the kernel was resending when it gave up. The receiver does so only if few or no large segments had arrived.

**Tests.** The first two in `crates/node/src/transport/tests/busy.rs` run each end with a real loss and with a peer that only stops reading.
