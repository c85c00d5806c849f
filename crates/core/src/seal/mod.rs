//! Has a quorum vouch that entries are signed, unique and in hand (R3 to R5, R14).

mod claims;
mod cutter;
mod gleaning;
mod sealer;
mod vouched;
mod voucher;

pub(crate) use sealer::Sealer;
pub(crate) use voucher::Voucher;
