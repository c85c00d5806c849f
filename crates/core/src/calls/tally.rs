//! Counts the signatures that answer one call, and goes around heads that do not deliver.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::crypto::{Digest, MultiSignature};
use crate::members::Members;
use crate::message::{Body, Route, SignedCall};
use crate::node::doubled;
use crate::{Message, Node, NodeId, Time};

const REPEAT_AFTER_MAX: Duration = Duration::from_secs(1);
const CUT_OFF_PER_REPEAT: usize = 100;
const SERVED_PER_REPEAT: usize = 40;

struct Part {
    sum: MultiSignature,
    is_checked: bool,
}

pub(crate) struct Tally {
    call: Arc<SignedCall>,
    pub topic: Digest,
    needed: usize,
    pub opened_at: Time,
    /// Each sender's largest sum of several shares, and its sum of just one.
    parts: BTreeMap<(NodeId, bool), Part>,
    /// Everyone that some part claims to hold.
    claimed: Members,
    has_news: bool,
    /// Which rows' heads were told to check their sums when the call went out.
    strict_rows: Vec<bool>,
    /// How long two thirds of the needed signatures took.
    most_took: Option<Duration>,
    repeats: u32,
    sent_at: Time,
}

impl Tally {
    pub fn add(&mut self, from: NodeId, sum: MultiSignature, now: Time) {
        let key = (from, sum.signers.len() == 1);
        if self
            .parts
            .get(&key)
            .is_some_and(|old| old.sum == sum || old.sum.signers.len() > sum.signers.len())
        {
            return;
        }
        self.claimed.extend(sum.signers.iter());
        self.parts.insert(key, Part { sum, is_checked: false });
        self.has_news = true;
        if self.claimed.len() * 3 >= self.needed * 2 {
            self.most_took.get_or_insert(now.saturating_sub(self.opened_at));
        }
    }

    /// The largest parts that do not overlap.
    fn best_parts(&self) -> (Vec<(NodeId, bool)>, Members) {
        let mut parts: Vec<_> = self.parts.iter().collect();
        parts.sort_by_key(|(_, part)| Reverse(part.sum.signers.len()));
        let (mut keys, mut signers) = (Vec::new(), Members::default());
        for (key, part) in parts {
            if part.sum.signers.is_disjoint(&signers) {
                signers.extend(part.sum.signers.iter());
                keys.push(*key);
            }
        }
        (keys, signers)
    }
}

impl Node {
    /// Calls every voter, for `needed` signatures.
    pub(crate) fn open_tally(&mut self, term: u64, body: Body, needed: usize) -> Tally {
        let topic = body.topic(&self.cx.roster).expect("only a notice needs no signatures");
        Tally {
            call: self.call(term, body),
            topic,
            needed,
            opened_at: self.cx.now,
            parts: BTreeMap::new(),
            claimed: Members::default(),
            has_news: false,
            strict_rows: self.heads.strict_rows(),
            most_took: None,
            repeats: 0,
            sent_at: self.cx.now,
        }
    }

    /// A checked multi-signature, once there is one.
    pub(crate) fn advance_tally(&mut self, tally: &mut Tally) -> Option<MultiSignature> {
        let total = self.add_up_tally(tally);
        if total.is_none() {
            self.repeat_if_due(tally);
        }
        total
    }

    /// The claims that came in time, once the rest are not worth waiting for (R14).
    pub(crate) fn advance_claims(&mut self, tally: &mut Tally) -> Option<Option<MultiSignature>> {
        let longest = self.fetch_grace() * 2 + self.peers.pings.stall() * 4;
        // If most never come, as when each part holds an entry that was withheld, go by the last wave.
        self.heads.claims_took = tally.most_took.unwrap_or(self.heads.claims_took);
        let wait = match tally.most_took {
            Some(took) => took * 5 / 4 + self.row_linger(),
            None => (self.heads.claims_took * 3 / 2).max(longest / 2),
        };
        let wait = wait.min(longest);
        let is_over = self.cx.is_due(tally.opened_at + wait);
        if is_over {
            (tally.needed, tally.has_news) = (1, true);
        }
        let claims = self.add_up_tally(tally);
        (is_over || claims.is_some()).then_some(claims)
    }

    fn add_up_tally(&mut self, tally: &mut Tally) -> Option<MultiSignature> {
        while std::mem::take(&mut tally.has_news) && tally.claimed.len() >= tally.needed {
            let (keys, signers) = tally.best_parts();
            if signers.len() < tally.needed {
                break;
            }
            let total = self.cx.roster.add_up(keys.iter().map(|key| &tally.parts[key].sum));
            if self.cx.roster.is_multi_signed(tally.topic, &total, tally.needed) {
                self.remember_detours(tally, &keys);
                return Some(total);
            }
            let before = tally.parts.len();
            self.drop_bad_parts(tally, &keys);
            tally.has_news = tally.parts.len() < before;
        }
        None
    }

    /// Halves `keys`, whose total is bad, until it finds the parts to blame.
    fn drop_bad_parts(&mut self, tally: &mut Tally, keys: &[(NodeId, bool)]) {
        let keys: Vec<_> =
            keys.iter().copied().filter(|key| !tally.parts[key].is_checked).collect();
        for half in keys.chunks(keys.len().div_ceil(2).max(1)) {
            let roster = &self.cx.roster;
            let total = roster.add_up(half.iter().map(|key| &tally.parts[key].sum));
            let claimed = half.iter().map(|key| tally.parts[key].sum.signers.len()).sum();
            match (roster.is_multi_signed(tally.topic, &total, claimed), half) {
                // Bad parts can cancel, so only a part that was checked alone is known to be good.
                (true, [key]) => tally.parts.entry(*key).and_modify(|part| part.is_checked = true),
                (true, _) => continue,
                (false, [key]) => {
                    self.blame_part(tally, *key);
                    continue;
                }
                (false, _) => {
                    self.drop_bad_parts(tally, half);
                    continue;
                }
            };
        }
    }

    /// A head that was not told to check may have passed on someone else's bad share.
    fn blame_part(&mut self, tally: &mut Tally, key @ (sender, _): (NodeId, bool)) {
        let Some(part) = tally.parts.remove(&key) else { return };
        let row = self.cx.grid.row_of(sender);
        let was_head = tally.call.call.heads[row] == sender;
        if part.sum.signers.iter().eq([sender]) || !was_head || tally.strict_rows[row] {
            return self.shun(sender);
        }
        self.heads.make_strict(row);
        self.cx.send(sender, Message::Call(tally.call.clone(), Route::ToHead { strict: true }));
    }

    /// Voters that could be reached only directly are called that way from the start next time.
    fn remember_detours(&mut self, tally: &Tally, keys: &[(NodeId, bool)]) {
        for (sender, _) in keys.iter().filter(|(sender, _)| !tally.call.call.heads.contains(sender))
        {
            let was_missed = tally.repeats > 0 && !self.heads.is_direct(*sender);
            if was_missed
                || !self
                    .heads
                    .is_delivered(*sender, tally.opened_at.saturating_sub(self.patience()))
            {
                self.heads.call_directly(*sender, self.cx.now);
            }
        }
    }

    /// The wait follows the pace of most voters, which a few liars can neither slow nor hurry.
    fn repeat_if_due(&mut self, tally: &mut Tally) {
        let longest = self.wave_patience() / 3;
        let wait = match tally.most_took {
            Some(took) if tally.repeats == 0 => {
                (took * 2 + self.linger() + self.peers.pings.stall() * 2).min(longest)
            }
            _ => doubled(longest, tally.repeats.saturating_sub(1), REPEAT_AFTER_MAX),
        };
        if !self.cx.is_due(tally.sent_at + wait) {
            return;
        }
        (tally.repeats, tally.sent_at) = (tally.repeats + 1, self.cx.now);
        // A head's unchecked word that it has a voter's share is good for one wait only.
        let (_, counted) = tally.best_parts();
        let is_missing = |id: &NodeId| match tally.repeats {
            1 => !counted.contains(*id) && !self.peers.is_down(*id),
            _ => tally.parts.get(&(*id, true)).is_none_or(|part| !part.sum.signers.contains(*id)),
        };
        let missing = self.cx.roster.voters().iter().filter(is_missing).collect();
        let direct = self.worth_calling(missing, &counted, tally.repeats);
        self.cx.send_all(direct, Message::Call(tally.call.clone(), Route::Direct));
        if tally.repeats > 1 {
            tally.parts.retain(|(_, is_single), _| *is_single || tally.repeats % 4 != 3);
            tally.has_news = true;
        }
    }

    /// Each voter that is called directly may cost a new connection, when the proposer is slow already.
    /// So those whose heads fail them go first, from the worst rows, and only a few others.
    fn worth_calling(
        &mut self,
        missing: Vec<NodeId>,
        counted: &Members,
        repeats: u32,
    ) -> Vec<NodeId> {
        let (grid, lately) = (&self.cx.grid, self.cx.now.saturating_sub(self.wave_patience()));
        let (mut served, mut cut_off): (Vec<_>, Vec<_>) =
            missing.into_iter().partition(|id| self.heads.is_delivered(*id, lately));
        let mut counts = vec![0; grid.rows().len()];
        counted.iter().for_each(|id| counts[grid.row_of(id)] += 1);
        cut_off.sort_by_key(|id| counts[grid.row_of(*id)]);
        cut_off.truncate(CUT_OFF_PER_REPEAT * repeats as usize);
        let count = served.len().min(SERVED_PER_REPEAT);
        cut_off.extend((0..count).map(|_| served.swap_remove(self.cx.below(served.len()))));
        cut_off
    }
}
