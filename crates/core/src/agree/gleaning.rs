//! The cutter asks its row mates, which have other sources, for the entries that its own have not brought.

use stillframe_kernel::Held;

use super::Stock;
use crate::base::Base;
use crate::crypto::Digest;
use crate::fetch::{Key, Route};
use crate::lattice::{Seq, round_of, seq_of};
use crate::members::Members;
use crate::message::{Goods, Pushed, Wanted};
use crate::spread::may_spread;
use crate::NodeId;

pub(super) const JOB: Key = Key::Other(Digest([1; 32]));
const TRIES_MAX: u32 = 2;

#[derive(Default)]
pub(super) struct Gleaning {
    /// By slot, the row in whose bundle a follower's last entry came.
    rows: Vec<Option<u16>>,
}

impl Gleaning {
    pub fn note_bundle(&mut self, base: &Base, from: NodeId, bundle: &[Pushed]) {
        let row = u16::try_from(base.cx.grid.row_of(from)).ok();
        for slot in bundle.iter().map(|it| it.slot).filter(|it| base.is_following(*it)) {
            self.rows.resize(self.rows.len().max(slot as usize + 1), None);
            self.rows[slot as usize] = row;
        }
    }

    /// Asks for the entries of the `missing` voters if it `is_time`, and for those of their rows' followers.
    ///
    /// No cut waits for a follower. So those come first, and are in once the voters' are.
    pub fn advance(&self, base: &mut Base, stock: &mut Stock, missing: &Members, is_time: bool) {
        let (seq, pool) = (seq_of(base.round()), &stock.pool);
        // An entry that is here and has yet to spread is missing too.
        let lacks = |(slot, seq): &(NodeId, Seq)| pool.find(*slot, *seq, None).is_none();
        let voters = Vec::from_iter(missing.iter().map(|slot| (slot, seq)).filter(lacks));
        if !is_time || voters.is_empty() || stock.fetcher.tries(JOB) >= TRIES_MAX {
            return stock.fetcher.keep(JOB);
        }
        let rows = Members::from_iter(voters.iter().map(|it| base.cx.grid.row_of(it.0) as NodeId));
        let is_of_rows = |row: &Option<u16>| row.is_some_and(|it| rows.contains(it.into()));
        let followers = (0..).zip(&self.rows).filter(|(_, row)| is_of_rows(row));
        let followers = followers.flat_map(|(slot, _)| Some((slot, next_seq(base, slot)?)));
        let wanted = Vec::from_iter(followers.filter(lacks).chain(voters));
        let wanted = wanted.into_iter().map(|(slot, seq)| Wanted { slot, seq, digest: None });
        stock.fetcher.want_entries(base, JOB, Route::Near(&Members::default()), wanted);
    }

    /// Takes an answer, and says how many of its entries were of use.
    pub fn handle_goods(
        &self,
        base: &mut Base,
        stock: &mut Stock,
        missing: &Members,
        goods: Goods,
    ) -> usize {
        let Goods::Entries(entries) = goods else { return 0 };
        let most = missing.len() + self.rows.iter().flatten().count();
        let wanted = entries.into_iter().filter(|it| {
            let is_wanted = match base.is_following(it.slot) {
                true => {
                    next_seq(base, it.slot) == Some(it.seq)
                        && may_spread(base, &stock.wave, it.slot, it.seq, it.value.len())
                }
                false => missing.contains(it.slot) && it.seq == seq_of(base.round()),
            };
            is_wanted && stock.pool.find(it.slot, it.seq, None).is_none()
        });
        let gleaned: Vec<_> = wanted.take(most).flat_map(Held::new).collect();
        Held::check_all(&base.cx.roster, &gleaned, &mut base.cx.rng);
        gleaned
            .into_iter()
            .filter(|held| held.verdict() == Some(true))
            .flat_map(|held| stock.pool.insert(base, held, None))
            // An incumbent lacks nothing of its own cuts, so only this shows it a source that fails.
            .inspect(|held| stock.batches.missed.insert(held.entry().slot))
            .count()
    }
}

/// That of a follower's entry for this wave, if it writes in every round. One that aims ahead is a round behind.
fn next_seq(base: &Base, slot: NodeId) -> Option<Seq> {
    let round = round_of(base.kernel.snapshot().view.seq(slot)) + 1;
    (round + 1 >= base.round()).then(|| seq_of(round))
}
