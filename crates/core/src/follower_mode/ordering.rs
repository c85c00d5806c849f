//! Makes a stream of a tunnel's numbered messages. Nothing is sent again: a tunnel that has lost one is closed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_kernel::budget::weight_of;

use crate::Time;
use crate::message::feed::Down;
use crate::read::LOOK_EVERY;

/// A message that is overtaken by more than this has been lost.
const GAP_MAX: Duration = LOOK_EVERY;
const EARLY_MAX: u32 = 64;
/// The memory that those may take together, which is twice that of as many usual pieces of a view.
const EARLY_BYTES_MAX: usize = 2 << 20;
/// A transport drops what waits for seconds. So no more is on its way than was acknowledged in this time,
/// and the least window.
const WINDOW_TIME: Duration = Duration::from_secs(1);
const WINDOW_BYTES_MIN: usize = 36 << 10;
const SMALL_BYTES: usize = 1 << 10;
/// Two views of the largest values have fewer messages.
const UNACKNOWLEDGED_MAX: usize = 1 << 14;

pub(super) struct Receiver<T> {
    pub taken: u32,
    /// When each came, and the memory that it takes.
    early: BTreeMap<u32, (Time, usize, T)>,
}

impl<T> Default for Receiver<T> {
    fn default() -> Self {
        Self { taken: 0, early: BTreeMap::new() }
    }
}

impl<T: BorshSerialize + BorshDeserialize> Receiver<T> {
    /// Returns the messages whose turn has come. `None` if one has been lost.
    pub fn take(&mut self, now: Time, number: Option<u32>, message: T) -> Option<Vec<T>> {
        let Some(number) = number else { return Some(vec![message]) };
        let Some(ahead) = number.checked_sub(self.taken) else { return Some(Vec::new()) };
        (ahead < EARLY_MAX && number < u32::MAX).then_some(())?;
        // One whose turn has come is not kept.
        let bytes = if ahead == 0 { 0 } else { weight_of(&message)? };
        let held: usize = self.early.values().map(|it| it.1).sum();
        (held + bytes <= EARLY_BYTES_MAX).then_some(())?;
        self.early.entry(number).or_insert((now, bytes, message));
        let next = || self.early.remove(&self.taken).inspect(|_| self.taken += 1);
        Some(std::iter::from_fn(next).map(|(.., message)| message).collect())
    }

    /// When the message that it waits for counts as lost.
    pub fn lost_at(&self) -> Option<Time> {
        self.early.values().map(|(at, ..)| *at + GAP_MAX).min()
    }
}

#[derive(Default)]
pub(super) struct Sender {
    unsent: VecDeque<Down>,
    sent: u32,
    /// The last messages' sizes and when they left, and the bytes that have lately been acknowledged.
    in_flight: VecDeque<(Time, usize)>,
    acknowledged: VecDeque<(Time, usize)>,
    /// How long the last of those took.
    took: Duration,
}

/// Of `bytes` that `took` longer than [`WINDOW_TIME`], only so many can have passed in that time.
fn in_time(bytes: usize, took: Duration) -> usize {
    (bytes as f64 * WINDOW_TIME.div_duration_f64(took.max(WINDOW_TIME))) as usize
}

impl Sender {
    /// `None` if the other end has long taken nothing.
    pub fn push(&mut self, message: Down) -> Option<()> {
        match message {
            Down::Pong(_) | Down::Tags { .. } => self.unsent.push_front(message),
            _ => self.unsent.push_back(message),
        }
        (self.unsent.len() + self.in_flight.len() <= UNACKNOWLEDGED_MAX).then_some(())
    }

    pub fn handle_ack(&mut self, now: Time, taken: u32) {
        let count = self.in_flight.len().saturating_sub(self.sent.saturating_sub(taken) as usize);
        let mut bytes = 0;
        for (sent_at, size) in self.in_flight.drain(..count) {
            self.took = now - sent_at;
            bytes += in_time(size, self.took);
        }
        self.acknowledged.extend((count > 0).then_some((now, bytes)));
    }

    /// The next message with its number, if the window has room.
    pub fn next(&mut self, now: Time) -> Option<(u32, Down)> {
        while self.acknowledged.pop_front_if(|(at, _)| *at + WINDOW_TIME < now).is_some() {}
        let next = self.unsent.front()?;
        let bytes = borsh::object_length(next).unwrap_or_default();
        let window = self.acknowledged.iter().map(|it| it.1).sum::<usize>()
            + in_time(WINDOW_BYTES_MIN, self.took);
        let in_flight = self.in_flight.iter().map(|it| it.1).sum::<usize>();
        // Small ones always fit. A pong shows the other end whether the last pieces were lost.
        (bytes.min(in_flight) < SMALL_BYTES || in_flight + bytes <= window).then_some(())?;
        self.in_flight.push_back((now, bytes));
        let number = self.sent;
        self.sent = number.wrapping_add(1);
        Some((number, self.unsent.pop_front()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::feed::{Cell, CellBody};

    #[test]
    fn messages_come_out_once_and_in_order_until_one_is_lost() {
        let (mut receiver, now) = (Receiver::default(), Time::from_secs(1));
        let mut take = |number| receiver.take(now, number, number).map(|it| it.len());
        assert_eq!(
            [Some(1), None, Some(0), Some(1), Some(3)].map(&mut take),
            [0, 1, 2, 0, 0].map(Some)
        );
        assert_eq!(take(Some(2 + EARLY_MAX)), None);
        assert_eq!(receiver.lost_at(), Some(now + GAP_MAX));
    }

    #[test]
    fn early_messages_are_kept_only_while_they_take_little_memory() {
        let kept = |count, body| {
            let cells = vec![Cell { cell: 0, seq: 0, body }; count];
            let (mut receiver, piece) = (Receiver::default(), Down::Cells { cells, receipt: None });
            let is_kept = |at: &u32| receiver.take(Time::ZERO, Some(*at), piece.clone()).is_some();
            (1..EARLY_MAX).take_while(is_kept).count()
        };
        assert_eq!(kept(8, CellBody::Whole(vec![0; 2048].into())), 63);
        assert_eq!(kept(30_000, CellBody::None), 1);
        assert_eq!(kept(1, CellBody::Whole(vec![0; 1_000_000].into())), 2);
    }

    #[test]
    fn the_window_follows_what_the_link_has_lately_carried() {
        let (mut sender, second) = (Sender::default(), Time::from_secs(1));
        let cell = Cell { cell: 0, seq: 2, body: CellBody::Whole(vec![0; 16 << 10].into()) };
        for _ in 0..99 {
            sender.push(Down::Cells { cells: vec![cell.clone()], receipt: None });
        }
        let mut burst = |now| {
            sender.handle_ack(now, sender.sent);
            std::iter::from_fn(|| sender.next(now)).count()
        };
        assert_eq!([1, 1, 1, 1].map(|it| burst(second * it)), [2, 4, 8, 16]);
        assert_eq!([5, 9].map(|it| burst(second * it)), [4, 1]);
    }
}
