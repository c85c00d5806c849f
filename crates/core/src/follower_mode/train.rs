//! Sends and times packet trains. A link's rate shows in the gaps between datagrams that left together.
//!
//! Unlike a transfer by TCP, that does not depend on the link's length, or on when the sender got round to it.

use std::time::Duration;

use crate::base::{Base, Chore};
use crate::message::TrainPacket;
use crate::read::LOOK_EVERY;
use crate::timing::SAMPLE_MAX;
use crate::{Message, NodeId, Time};

/// The packets of each train from one peer. The next is asked for only if the last was too quick to time, so none
/// fills a link for long.
pub(super) const LENGTHS: [u16; 4] = [5, 25, 125, 500];
/// A very thin link's queue may hold no more.
const ARRIVALS_MIN: usize = 3;
/// A shorter time may be only the noise of a busy machine.
const TIMED_MIN: Duration = Duration::from_millis(20);
/// A train has ended once no packet has come for this long.
const GAP_MAX: Duration = LOOK_EVERY.saturating_mul(2);

/// A train that has been asked for. The read path fills it in, since its thread is the first to see a datagram.
pub(crate) struct Train {
    peer: NodeId,
    number: u32,
    asked_at: Time,
    /// How many packets are still to come, and when the others came.
    left: u16,
    arrivals: Vec<Time>,
    /// One has been overtaken, so the gaps show jitter.
    is_jumbled: bool,
    /// The sender's word, as in [`TrainPacket`].
    pub(super) is_quick: bool,
}

impl Train {
    pub(super) fn ask(base: &mut Base, peer: NodeId, number: u32, packets: u16) -> Self {
        base.cx.send(peer, Message::WantTrain { number, packets });
        let (arrivals, is_jumbled, is_quick) = Default::default();
        Self { peer, number, asked_at: base.cx.now, left: packets, arrivals, is_jumbled, is_quick }
    }

    /// Says whether it was the last.
    pub fn note_packet(&mut self, now: Time, from: NodeId, packet: &TrainPacket) -> bool {
        if (from, packet.train) != (self.peer, self.number) {
            return false;
        }
        self.is_jumbled |= packet.left > self.left;
        if packet.left >= self.left {
            return false;
        }
        (self.left, self.is_quick) = (packet.left, packet.is_quick);
        self.arrivals.push(now);
        self.left == 0
    }

    pub(super) fn ends_at(&self) -> Time {
        match self.arrivals.last() {
            None => self.asked_at + SAMPLE_MAX,
            Some(last) => *last + GAP_MAX * u32::from(self.left > 0),
        }
    }

    /// Bytes a second, and whether the train took long enough to be sure of that.
    ///
    /// Only its second half counts, since a shaper lets a burst through. If the shaper's queue has dropped the
    /// train's end, that burst may be over half of what came, so the last quarter must be as quick.
    pub(super) fn rate(&self) -> Option<(f64, bool)> {
        let count = self.arrivals.len();
        (count >= ARRIVALS_MIN && !self.is_jumbled).then_some(())?;
        let (rate, took) = time(&self.arrivals[count / 2 - 1..]);
        let last = (count > LENGTHS[1].into()).then(|| time(&self.arrivals[count * 3 / 4..]).0);
        Some((rate.min(last.unwrap_or(rate)), took >= TIMED_MIN))
    }
}

/// The rate of those packets, and their time. The longest gap or two are left out, since either machine may have
/// paused, and a lost packet leaves one too.
fn time(arrivals: &[Time]) -> (f64, Duration) {
    let mut gaps = Vec::from_iter(arrivals.windows(2).map(|it| it[1].saturating_sub(it[0])));
    gaps.sort_unstable();
    gaps.truncate(gaps.len() - 1 - usize::from(gaps.len() > LENGTHS[1].into()));
    let took: Duration = gaps.iter().sum();
    ((gaps.len() * TrainPacket::BYTES) as f64 / took.as_secs_f64(), took)
}

/// Sends `peer` as much of the train that it asks for as its ration allows.
pub(super) fn serve(base: &mut Base, peer: NodeId, (number, packets): (u32, u16), is_quick: bool) {
    let count = (0..packets).take_while(|_| base.allows(peer, Chore::TrainPacket)).count() as u16;
    for left in (0..count).rev() {
        base.cx.send(peer, Message::Train(Box::new(TrainPacket::new(number, left, is_quick))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In Mbit/s, for packets that come in this order, at these microseconds.
    fn rate(packets: impl Iterator<Item = (u16, u64)>) -> Option<f64> {
        let (arrivals, is_jumbled, is_quick) = Default::default();
        let asked_at = Time::ZERO;
        let mut train =
            Train { peer: 1, number: 7, asked_at, left: 125, arrivals, is_jumbled, is_quick };
        for (place, at) in packets {
            train.note_packet(Time::from_micros(at), 1, &TrainPacket::new(7, 124 - place, true));
        }
        train.rate().map(|(rate, _)| (rate * 8e-6).round())
    }

    fn spaced(at: impl Fn(u64) -> u64) -> impl Iterator<Item = (u16, u64)> {
        (0..125).map(move |place| (place, at(place.into())))
    }

    #[test]
    fn a_shapers_burst_does_not_hide_a_thin_link() {
        assert_eq!(rate(spaced(|place| place * 776)), Some(12.0));
        assert_eq!(rate(spaced(|place| place.saturating_sub(55) * 776)), Some(12.0));
        assert_eq!(rate(spaced(|place| place.saturating_sub(90) * 776)), Some(12.0));
    }

    #[test]
    fn pauses_do_not_make_a_good_link_thin() {
        assert_eq!(rate(spaced(|place| place * 93 + place / 32 * 200_000)), Some(100.0));
    }

    #[test]
    fn a_train_that_jitter_has_spread_shows_nothing() {
        let swapped = spaced(|place| place * 776).map(|(place, at)| ((place ^ 2).min(124), at));
        assert_eq!(rate(swapped), None);
    }
}
