//! Which of several rivals go first, when they ask for more than there is.
//!
//! Every site works out the same plan from a view: the oldest bids first, each if it still fits in
//! all its periods. The others step back, so that those come to fit. A site plans only for the periods
//! of its own bid, so that a liar's long ones cost it nothing. A wrong plan costs time, and never oversells.

use std::collections::{BTreeMap, BTreeSet};

use stillframe_kernel::NodeId;
use stillframe_kernel::lattice::Round;
use stillframe_kernel::roster::first_round_at;

use crate::bid::Tag;
use crate::tally::Share;
use crate::{Amount, Haste, Tallies};

/// A site that has lost patience takes a bid that is undecided after this long for a dead site's.
pub const STALE_ROUNDS: Round = 12;

/// Rounds jump with each roster, so a bid's age begins again there.
pub(crate) fn age(since: Round, round: Round) -> Round {
    round.saturating_sub(since.max(first_round_at(round)))
}

/// The undecided bids of site `me` that are to go ahead.
pub(crate) fn ahead(tallies: &Tallies, me: NodeId, round: Round, haste: Haste) -> BTreeSet<Tag> {
    let mut ahead = plan(tallies, me, round, haste == Haste::Patient);
    if haste == Haste::Firm {
        let first = plan(tallies, me, round, true);
        let own = tallies.0.iter().flat_map(|it| it.count(me)).flat_map(|own| &own.undecided);
        ahead.extend(own.filter(|it| it.counts() && first.contains(&it.tag)).map(|it| it.tag));
    }
    ahead
}

/// A site that is not patient expects no rival to step back, since a liar or a dead site will not.
fn plan(tallies: &Tallies, me: NodeId, round: Round, is_patient: bool) -> BTreeSet<Tag> {
    let is_taken = |share: &Share| !is_patient && share.counts();
    // What is left in each period, and for each site in it that has a bid in the queue.
    let (mut rooms, mut own_rooms) = (Vec::new(), Vec::new());
    let mut queue = BTreeMap::<_, Vec<(usize, usize, Amount)>>::new();
    for tally in &tallies.0 {
        for site in tally.counts.iter().filter(|site| !site.undecided.is_empty()) {
            let slot = site.slot;
            for share in site.undecided.iter().filter(|it| !is_taken(it)) {
                let since = share.stage.since().unwrap_or_default();
                if slot == me || is_patient || age(since, round) < STALE_ROUNDS {
                    let asks = queue.entry((since, share.tag, slot)).or_default();
                    asks.push((rooms.len(), own_rooms.len(), share.amount));
                }
            }
            own_rooms.push(site.rating.saturating_sub(site.amount_of(is_taken)));
        }
        let taken = tally.taken_by(|_, share| is_taken(share));
        rooms.push(tally.limit.saturating_sub(taken));
    }
    let mut ahead = BTreeSet::new();
    for ((_, tag, slot), asks) in queue {
        if asks.iter().all(|&(period, own, amount)| amount <= rooms[period].min(own_rooms[own])) {
            for (period, own, amount) in asks {
                rooms[period] = rooms[period].saturating_sub(amount);
                own_rooms[own] = own_rooms[own].saturating_sub(amount);
            }
            ahead.extend((slot == me).then_some(tag));
        }
    }
    ahead
}
