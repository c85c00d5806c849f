//! Limits what a peer can make this node read in vain.
//!
//! A correct relay may send more than a flooder does, so bundles and offers are limited only to what
//! no wave needs. A much lower limit is for the bytes that no correct peer keeps sending: replies to no request, unknown kinds, what the core does not read from a
//! shunned peer, and the bundles of an owner that has equivocated, which it drops.

use std::collections::HashMap;

use stillframe_core::members::Members;
use stillframe_core::{Budget, Message, NodeId, Roster, Time, Tuning};

/// Enough for a shunned peer's votes and tags, so that its requests behind them are still read.
const BYTES_PER_SECOND: f64 = 32_000.0;
/// Requests that were answered with little pay for at most this many later replies of the
/// largest size, which is more than a peer's queue holds.
const REQUESTS_SAVED_MAX: f64 = 16.0;
/// One peer may push so many times what all waves together take.
const PUSHED_WAVES_MAX: u32 = 2;

/// What a peer had left at a time, in bytes. It is negative for a debt.
struct Balance {
    bytes: f64,
    at: Time,
}

pub struct Allowances {
    balances: HashMap<NodeId, Balance>,
    /// What a request adds. It is also the most that time alone adds, and the largest debt.
    message_bytes_max: f64,
    pushes: HashMap<NodeId, Budget>,
    wave_bytes_per_second: u64,
    shunned: Members,
    convicted: Members,
}

impl Allowances {
    pub fn new(roster: &Roster) -> Self {
        Self::for_messages_of(Message::bytes_max(roster))
    }

    fn for_messages_of(bytes_max: usize) -> Self {
        Self {
            balances: HashMap::new(),
            message_bytes_max: bytes_max as f64,
            pushes: HashMap::new(),
            wave_bytes_per_second: Tuning::default().wave_bytes_per_second,
            shunned: Members::default(),
            convicted: Members::default(),
        }
    }

    /// It only raises the limit, since others may have kept the default where this site has lowered it.
    pub fn allow_for(&mut self, tuning: &Tuning) {
        self.wave_bytes_per_second = self.wave_bytes_per_second.max(tuning.wave_bytes_per_second);
    }

    pub fn set_roster(&mut self, roster: &Roster) {
        self.message_bytes_max = Message::bytes_max(roster) as f64;
    }

    pub fn set_shunned(&mut self, peers: &[NodeId]) {
        self.shunned = peers.iter().copied().collect();
    }

    pub fn set_convicted(&mut self, owners: Members) {
        self.convicted = owners;
    }

    pub fn note_sent(&mut self, now: Time, to: &[NodeId], message: &Message) {
        if matches!(message.bare(), Message::Want { .. }) {
            let largest = self.message_bytes_max;
            for &peer in to {
                let bytes = self.balance(now, peer);
                *bytes = (*bytes + largest).min(largest * REQUESTS_SAVED_MAX);
            }
        }
    }

    /// `message` took `length` bytes. Returns how long its connection is to go unread, if at all.
    pub fn note_received(
        &mut self,
        now: Time,
        from: NodeId,
        message: &Message,
        length: usize,
    ) -> Option<Time> {
        let is_counted = matches!(message.bare(), Message::Supply { .. })
            || (self.shunned.contains(from) && !message.is_read_from_shunned())
            || (self.convicted.contains(from) && matches!(message.bare(), Message::Bundle(_)));
        if !is_counted {
            let is_pushed =
                matches!(message.bare(), Message::Bundle(_) | Message::Light(_) | Message::Cut(_));
            return is_pushed.then(|| self.note_pushed(now, from, length)).flatten();
        }
        self.note_in_vain(now, from, length)
    }

    /// Counts `length` bytes against the lower limit. Returns how long their connection is to go unread.
    pub fn note_in_vain(&mut self, now: Time, from: NodeId, length: usize) -> Option<Time> {
        let debt_max = self.message_bytes_max;
        let bytes = self.balance(now, from);
        *bytes = (*bytes - length as f64).max(-debt_max);
        (*bytes < 0.0).then(|| Time::from_secs_f64(-*bytes / BYTES_PER_SECOND))
    }

    /// Whether a connection of that peer's would now go unread.
    pub fn is_spent(&mut self, now: Time, peer: NodeId) -> bool {
        self.pushes.get(&peer).is_some_and(|it| it.ready_at(Budget::SAVED) > now)
            || *self.balance(now, peer) < 0.0
    }

    fn note_pushed(&mut self, now: Time, from: NodeId, length: usize) -> Option<Time> {
        let cost = Time::from_secs_f64(length as f64 / self.wave_bytes_per_second as f64)
            / PUSHED_WAVES_MAX;
        let pushes = self.pushes.entry(from).or_default();
        pushes.spend(now, cost);
        // What comes by UDP cannot be held back, and must not run up a debt without end.
        pushes.forgive_beyond(now + Budget::SAVED * 2);
        pushes.ready_at(Budget::SAVED).checked_sub(now).filter(|wait| !wait.is_zero())
    }

    fn balance(&mut self, now: Time, peer: NodeId) -> &mut f64 {
        let full = self.message_bytes_max;
        let balance = self.balances.entry(peer).or_insert(Balance { bytes: full, at: now });
        let earned = now.saturating_sub(balance.at).as_secs_f64() * BYTES_PER_SECOND;
        *balance =
            Balance { bytes: (balance.bytes + earned).min(full).max(balance.bytes), at: now };
        &mut balance.bytes
    }
}

#[cfg(test)]
mod tests {
    use stillframe_core::message::{Goods, Want};

    use super::*;

    const LARGEST: usize = 1 << 20;

    fn allowances() -> Allowances {
        Allowances::for_messages_of(LARGEST)
    }

    fn reply() -> Message {
        Message::Supply { job: Default::default(), goods: Goods::Nothing }
    }

    /// The bytes that get through in a minute, from a peer that sends `message` whenever it is read.
    fn flood(allowances: &mut Allowances, message: &Message) -> usize {
        let (mut now, mut bytes) = (Time::ZERO, 0);
        while now < Time::from_secs(60) {
            bytes += 16_000;
            now +=
                allowances.note_received(now, 1, message, 16_000).unwrap_or(Time::from_millis(1));
        }
        bytes
    }

    #[test]
    fn replies_to_no_request_and_shunned_peers_get_a_trickle() {
        let (mut allowances, other) = (allowances(), Message::Proofs(Vec::new()));
        assert_eq!(flood(&mut allowances, &other), 60_000 * 16_000);
        assert!(flood(&mut allowances, &reply().under(1)) < 3 << 20);
        allowances.balances.clear();
        allowances.set_shunned(&[1]);
        assert!((2 << 20..3 << 20).contains(&flood(&mut allowances, &other)));
    }

    #[test]
    fn an_equivocators_bundles_get_a_trickle_and_nothing_else_of_its_does() {
        let mut allowances = allowances();
        let bundle = Message::Bundle(Vec::new());
        allowances.set_convicted([1].into_iter().collect());
        assert!(flood(&mut allowances, &bundle.under(1)) < 3 << 20);
        assert_eq!(flood(&mut allowances, &Message::Proofs(Vec::new())), 60_000 * 16_000);
    }

    #[test]
    fn bundles_are_read_at_twice_the_waves_rate_at_most_and_only_their_sender_waits() {
        let (mut allowances, bundle) = (allowances(), Message::Bundle(Vec::new()).under(1));
        let (mut now, mut bytes) = (Time::ZERO, 0);
        while now < Time::from_secs(10) {
            bytes += LARGEST;
            now += allowances.note_received(now, 1, &bundle, LARGEST).unwrap_or_default();
            now += Time::from_millis(1);
            assert_eq!(allowances.note_received(now, 2, &bundle, 8500), None);
        }
        assert!((170_000_000..190_000_000).contains(&bytes), "{bytes}");
    }

    #[test]
    fn bundles_that_come_as_datagrams_have_the_same_limits() {
        for (is_convicted, most) in [(false, 190_000_000), (true, 2 << 20)] {
            let (mut allowances, mut bytes) = (allowances(), 0);
            allowances.set_convicted(is_convicted.then_some(1).into_iter().collect());
            for now in (0..100_000).map(|at| Time::from_micros(at * 100)) {
                if !allowances.is_spent(now, 1) {
                    bytes += 16_000;
                    allowances.note_received(now, 1, &Message::Bundle(Vec::new()), 16_000);
                }
                assert!(!allowances.is_spent(now, 2));
            }
            assert!((most / 2..most).contains(&bytes), "{bytes}");
        }
    }

    #[test]
    fn the_largest_replies_pass_however_fast_and_late_they_come() {
        let mut allowances = allowances();
        let (request, reply) =
            (Message::Want { job: Default::default(), want: Want::Batch }, reply());
        for turn in 0..100 {
            let now = Time::from_millis(turn);
            (0..12).for_each(|_| allowances.note_sent(now, &[1, 2], &request.clone().under(1)));
            for _ in 0..12 {
                assert_eq!(allowances.note_received(now, 2, &reply, LARGEST), None);
            }
        }
    }
}
