# Wide ids: the plan

**Problem.** `NodeId` has 16 bits, and two of them tell a slot from its annex, its take and the observers. So a cluster has at most 16,384 slots. This is not built. [Weights](weights.md), [views, rosters and the log](paged-views.md) are ready for a million.

It touches about 140 files, so do it when nothing else is under way. Each step passes the tests alone.

1. **Casts.** Give the kernel `fn at(id: NodeId) -> usize`, and put it in place of each `usize::from(id)` and `id.into()`. Replace each `u16` that is a slot by `NodeId`: in `api`, `client`, `cli`, `history`, `archive` and `bench`.
2. **One encoding.** Borsh writes an alias as its integer, and ids are in over 20 encoded types. So give each such field `#[borsh(serialize_with, deserialize_with)]`, in three forms: an id, a list of ids, and a list or map of pairs. While they still write 16 bits, the fixtures and `.ci/checks/rolling` show that none was missed. `Ballot::proposer` and `Shard::index` are no ids, and keep 16 bits.
3. **Numbers.** Keep every present number. Slots from 16,384 on begin at 65,536, in a range of their own, and so do their annexes and takes. Only `lattice/entry.rs` knows the layout, but these rely on it:
   - Cells are sorted by number, with all slots first: `Batch`, `Places`, `View::changes_from`, `guest/coming.rs` and `gateway/reply.rs`.
   - `FIRST_OBSERVER` is 16,384, and observers' ids are in tags and in signed changes.

   So it is simpler to renumber in memory: the slot and two high bits of 32, with observers above the slots. Then a cell and a member need different codecs, since 16,384 on the wire is an annex to one and an observer to the other.
   Each writes an old number as before, and any other as `0xFFFF` and four bytes. It refuses a long form of an old number. No observer has `0xFFFF`.
4. **Ids outside Borsh.** The datagrams' header, the planes of `agree/naming.rs`, tags, the receipts' and claims' encodings, `cli/verify.rs`'s cells, the archive's cells, `roster.toml`'s observers, the history format and the audit. Clients see observers' ids, so those must be mapped back there.
5. **Caps.** `SLOTS_MAX` bounds `Members`, `TO_GATEWAY_BYTES_MAX`, `TO_GUEST_BYTES_MAX` and `handover/ends.rs`. `Message::bytes_max` allows 1,536 bytes a slot, or 384 MB at 250,000, and must count light slots at their real size. A view in one message takes 82 bytes a slot.
6. **Tables by slot** that should be by voter, or sparse: `base/peers.rs`, `grid.rs`, `read/{board,rota}.rs`, `spread/{pool,light}.rs` and `secrets.rs`. `Batch`'s id hashes one part for each 32 slots up to its last, empty or not: 3,125 hashes a batch at 100,000, which a table of the empty part's hash would spare.
7. **The gate.** `Edition::apply` refuses slot 16,384 under wire version 8, and the way back once it exists, as `check_bulk` does. `roster version 9` already refuses while a voter serves a guest of 0.4.1.
8. **Followers** must then choose their slots. A subscription names them as runs, and each view ends with `snapshot.tree().path(..)`. A draft must bring its weight too, which a part cannot show.
