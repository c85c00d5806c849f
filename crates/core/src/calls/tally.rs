//! Counts the signatures that answer one call, and goes around heads that do not deliver.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::crypto::{Digest, MultiSignature};
use crate::members::Members;
use crate::message::{Body, Route, SignedCall};
use crate::timing::doubled;
use crate::{Message, Node, NodeId, Time};

const REPEAT_AFTER_MAX: Duration = Duration::from_secs(1);
const PAIRINGS_PER_TURN: usize = 4;
const SEARCH_PAUSE: Duration = Duration::from_micros(100);
/// A lying head could otherwise keep the search going for ever.
const SPOILT_MAX: u32 = 3;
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
    /// Groups of parts among which to look for bad ones, and when to go on looking.
    suspects: Vec<Vec<(NodeId, bool)>>,
    search_at: Time,
    /// How many bad sums each head has sent that it had not been told to check.
    spoilt: BTreeMap<NodeId, u32>,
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
        if !key.1 && self.spoilt.get(&from).is_some_and(|count| *count >= SPOILT_MAX) {
            return;
        }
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

    fn is_searching(&self) -> bool {
        !self.suspects.is_empty()
    }

    fn suspect(&mut self, mut keys: Vec<(NodeId, bool)>) {
        keys.retain(|key| !self.parts[key].is_checked);
        // Heads check their sums once one has been bad, so single shares are the likelier.
        let sums = keys.iter().filter(|(_, is_single)| !is_single).count();
        let (first, second) =
            keys.split_at(if (1..keys.len()).contains(&sums) { sums } else { keys.len() / 2 });
        self.suspects
            .extend([first, second].into_iter().filter(|it| !it.is_empty()).map(<[_]>::to_vec));
    }

    /// The largest parts that do not overlap.
    fn best_parts(&self) -> (Vec<(NodeId, bool)>, Members) {
        let mut parts: Vec<_> = self.parts.iter().collect();
        parts.sort_by_key(|(_, part)| Reverse(part.sum.signers.len()));
        let (mut keys, mut signers) = (Vec::new(), Members::default());
        for (key, part) in parts {
            // A voter's own share that is not needed is not worth the risk that it is bad.
            let is_spare = key.1 && signers.len() >= self.needed && self.needed > 1;
            if part.sum.signers.is_disjoint(&signers) && !is_spare {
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
            suspects: Vec::new(),
            search_at: Time::ZERO,
            spoilt: BTreeMap::new(),
            strict_rows: self.heads.strict_rows(),
            most_took: None,
            repeats: 0,
            sent_at: self.cx.now,
        }
    }

    /// A checked multi-signature, once there is one.
    pub(crate) fn advance_tally(&mut self, tally: &mut Tally) -> Option<MultiSignature> {
        let total = self.add_up_tally(tally);
        if total.is_none() && !tally.is_searching() {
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
        (is_over && !tally.is_searching() || claims.is_some()).then_some(claims)
    }

    fn add_up_tally(&mut self, tally: &mut Tally) -> Option<MultiSignature> {
        self.drop_bad_parts(tally);
        if tally.is_searching()
            || !std::mem::take(&mut tally.has_news)
            || tally.claimed.len() < tally.needed
        {
            return None;
        }
        let (keys, signers) = tally.best_parts();
        if signers.len() < tally.needed {
            return None;
        }
        let total = self.cx.roster.add_up(keys.iter().map(|key| &tally.parts[key].sum));
        if self.cx.roster.is_multi_signed(tally.topic, &total, tally.needed) {
            self.remember_detours(tally, &keys);
            return Some(total);
        }
        tally.suspect(keys);
        tally.search_at = self.cx.after(SEARCH_PAUSE);
        None
    }

    /// Halves the parts of a bad total until it finds those to blame. That can take dozens of
    /// pairings, and a lead that fell silent for so long would lose its place.
    fn drop_bad_parts(&mut self, tally: &mut Tally) {
        if !tally.is_searching() || !self.cx.is_due(tally.search_at) {
            return;
        }
        for _ in 0..PAIRINGS_PER_TURN {
            let Some(mut keys) = tally.suspects.pop() else { return };
            keys.retain(|key| tally.parts.contains_key(key));
            let (roster, parts) =
                (&self.cx.roster, || keys.iter().map(|key| &tally.parts[key].sum));
            let signers = parts().map(|sum| sum.signers.len()).sum();
            match (roster.is_multi_signed(tally.topic, &roster.add_up(parts()), signers), &keys[..])
            {
                // Bad parts can cancel, so only a part that was checked alone is known to be good.
                (true, [key]) => _ = tally.parts.entry(*key).and_modify(|it| it.is_checked = true),
                (true, _) => {}
                (false, [key]) => {
                    self.blame_part(tally, *key);
                    tally.has_news = true;
                }
                (false, _) => tally.suspect(keys),
            }
        }
        tally.search_at = self.cx.after(SEARCH_PAUSE);
    }

    /// A head that was not told to check may have passed on someone else's bad share.
    fn blame_part(&mut self, tally: &mut Tally, key @ (sender, _): (NodeId, bool)) {
        let Some(part) = tally.parts.remove(&key) else { return };
        let row = self.cx.grid.row_of(sender);
        let was_head = tally.call.call.heads[row] == sender;
        if part.sum.signers.iter().eq([sender]) || !was_head || tally.strict_rows[row] {
            return self.shun(sender);
        }
        *tally.spoilt.entry(sender).or_default() += 1;
        // The head needs time to find the bad share, and the voters need not be called meanwhile.
        if !self.heads.make_strict(row) {
            tally.sent_at = self.cx.now + self.fetch_grace();
        }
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
