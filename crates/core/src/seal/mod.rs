//! Has a quorum vouch that entries are signed, unique and in hand (R3 to R5, R14).
//!
//! At the proposer, `cutter` sorts entries into batches, `waves` times the main one, and `gleaning`
//! fills its gaps. `batches` gathers their signatures, and `sealer` puts the seals into the lock.
//! Owners answer in `claims`, and voters in `voucher`, which remembers what it has `vouched` for.

mod batches;
mod claims;
mod cutter;
mod gleaning;
mod sealer;
mod vouched;
mod voucher;
mod waves;

pub(crate) use sealer::Sealer;
pub(crate) use voucher::Voucher;
