//! Keeps a feeder's upload within its budget, by asking subscribers to move below each other.
//!
//! Only followers that have proved quick are offered, so slow ones end up as leaves. A subscriber that will not
//! move is still fed, since its last upstreams may have been liars. One that skips views or is very far away is not
//! asked: a follower would have forgotten its base by the time that it is dialled, and thin links have no room for a whole view.
//!
//! A follower to which subscribers fail to move is probably behind NAT. It is offered last, and referred first.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::gateway::SeatId;
use crate::{NodeId, Time};

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// With fewer for each feeder, the followers would form a line.
const KEPT_MIN: usize = 2;
/// A subscriber is given this long to move.
const REFER_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// One subscriber's part of the upload.
#[derive(Default)]
pub(super) struct Share {
    /// What it has been sent since the last review, leaving out its first view.
    pub bytes: usize,
    /// Whether it has skipped several views on end in that time, or is very far away.
    pub must_stay: bool,
    referred_at: Option<Time>,
    /// One that has failed to move before may be refusing, so that says nothing more of those that it is offered.
    has_stayed: bool,
}

pub(super) struct Subscriber<'a> {
    pub seat: SeatId,
    pub id: NodeId,
    pub can_feed: bool,
    /// It takes every slot, and so can be fed only by another that does.
    pub is_whole: bool,
    pub share: &'a mut Share,
}

#[derive(Default)]
pub(super) struct Referrals {
    reviewed_at: Time,
    /// The kept subscribers get newcomers in turn.
    count: usize,
    /// Whom each seat that has yet to move was offered.
    offered: BTreeMap<SeatId, NodeId>,
    /// How many have failed to move to each follower, since one last did.
    misses: BTreeMap<NodeId, u32>,
}

impl Referrals {
    /// Which seats to refer to whom. `all` are in order of arrival.
    pub fn review<'a>(
        &mut self,
        now: Time,
        bytes_per_second: u64,
        all: impl Iterator<Item = Subscriber<'a>>,
    ) -> Vec<(SeatId, NodeId)> {
        if now < self.reviewed_at + REVIEW_EVERY {
            return Vec::new();
        }
        let span = now - std::mem::replace(&mut self.reviewed_at, now);
        let mut left = span.as_secs_f64() * bytes_per_second as f64;
        let mut all = Vec::from_iter(all);
        self.note_moves(now, &mut all);
        // Those that cannot move come off the budget first.
        for it in all.extract_if(.., |it| it.share.must_stay) {
            left -= it.share.bytes as f64;
            (it.share.bytes, it.share.must_stay) = (0, false);
        }
        let misses = |id: NodeId| self.misses.get(&id).copied().unwrap_or_default();
        all.sort_by_key(|it| (!it.can_feed, misses(it.id)));
        let fewest = all.first().map(|it| misses(it.id));
        let (mut kept, mut feeders, mut referred) = (0, [Vec::new(), Vec::new()], Vec::new());
        for Subscriber { seat, id, can_feed, is_whole, share } in all {
            let bytes = std::mem::take(&mut share.bytes);
            if share.referred_at.is_some_and(|at| now < at + REFER_AGAIN_AFTER) {
                continue;
            }
            left -= bytes as f64;
            let fit = &feeders[usize::from(is_whole)];
            if kept < KEPT_MIN || left >= 0.0 || fit.is_empty() {
                kept += 1;
                if can_feed && Some(misses(id)) == fewest {
                    feeders[..=usize::from(is_whole)].iter_mut().for_each(|it| it.push(id));
                }
            } else {
                (share.referred_at, self.count) = (Some(now), self.count + 1);
                referred.push((seat, fit[self.count % fit.len()]));
            }
        }
        self.offered.extend(referred.iter().copied());
        referred
    }

    fn note_moves(&mut self, now: Time, all: &mut [Subscriber]) {
        self.offered.retain(|seat, offered| {
            let Some(Subscriber { share, .. }) = all.iter_mut().find(|it| it.seat == *seat) else {
                self.misses.remove(offered);
                return false;
            };
            let has_time = share.referred_at.is_some_and(|at| now < at + REFER_AGAIN_AFTER);
            if !has_time && !std::mem::replace(&mut share.has_stayed, true) {
                *self.misses.entry(*offered).or_default() += 1;
            }
            has_time
        });
    }
}

#[test]
fn those_beyond_the_budget_are_spread_over_the_quick_ones_that_stay() {
    let mut shares = [(); 6].map(|()| Share::default());
    let mut referrals = Referrals::default();
    let mut review = |second, budget| {
        let all = (0..).zip(&mut shares).map(|(id, share)| {
            (share.bytes, share.must_stay) = (100, id == 0);
            Subscriber { seat: id.into(), id, can_feed: id == 2 || id == 4, is_whole: true, share }
        });
        referrals.review(Time::from_secs(second), budget, all)
    };
    assert_eq!(review(1, 600), []);
    assert_eq!(review(2, 400), [(3, 4), (5, 2)]);
    assert_eq!(review(3, 400), [], "they are given time to move");
}
