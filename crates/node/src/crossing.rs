//! Passes things from one thread to another, which takes them from each member in turn.
//!
//! Each member has a place of its own, so none can crowd out another. Neither end takes a lock.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, TryRecvError};
use std::task::Waker;

use stillframe_core::NodeId;

/// What one peer may have waiting. This node's own place, for what it sends, is larger.
const PEER_BYTES_MAX: usize = 128 << 10;
const OWN_BYTES_MAX: usize = 8 << 20;
/// Added to each thing's bytes.
const OVERHEAD_BYTES: usize = 512;

/// What a thing takes of its place, until it is dropped.
struct Charge(Arc<AtomicUsize>, usize);

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

type Letter<T> = (NodeId, T, Option<Charge>);

pub fn crossing<T>(me: NodeId, taker: Waker) -> (Giver<T>, Taker<T>) {
    let (letters, arrivals) = mpsc::channel();
    let giver = Giver { me, letters, places: HashMap::new(), has_given: false, taker: Bell(taker) };
    (giver, Taker { arrivals, waiting: HashMap::new(), turns: VecDeque::new(), is_over: false })
}

/// Rings once more as it is dropped, which is after the channel.
struct Bell(Waker);

impl Drop for Bell {
    fn drop(&mut self) {
        self.0.wake_by_ref();
    }
}

pub struct Giver<T> {
    me: NodeId,
    letters: mpsc::Sender<Letter<T>>,
    places: HashMap<NodeId, Arc<AtomicUsize>>,
    has_given: bool,
    taker: Bell,
}

impl<T> Giver<T> {
    /// Returns whether `member`'s place had room.
    pub fn give(&mut self, member: NodeId, thing: T, bytes: usize) -> bool {
        let (place, bytes) = (self.places.entry(member).or_default(), bytes + OVERHEAD_BYTES);
        let charge = Charge(place.clone(), bytes);
        let bytes_max = if member == self.me { OWN_BYTES_MAX } else { PEER_BYTES_MAX };
        let has_room = place.fetch_add(bytes, Relaxed) + bytes <= bytes_max;
        self.has_given |= has_room && self.letters.send((member, thing, Some(charge))).is_ok();
        has_room
    }

    /// For news of this node's own that must not be lost, and is rare.
    pub fn tell(&mut self, thing: T) {
        self.has_given |= self.letters.send((self.me, thing, None)).is_ok();
    }

    pub fn wake(&self) {
        self.taker.0.wake_by_ref();
    }

    /// Wakes the other thread if it has been given anything.
    pub fn flush(&mut self) {
        if std::mem::take(&mut self.has_given) {
            self.wake();
        }
    }
}

pub struct Taker<T> {
    arrivals: mpsc::Receiver<Letter<T>>,
    waiting: HashMap<NodeId, VecDeque<(T, Option<Charge>)>>,
    /// The members with anything waiting.
    turns: VecDeque<NodeId>,
    is_over: bool,
}

impl<T> Taker<T> {
    pub fn take(&mut self) -> Option<(NodeId, T)> {
        loop {
            let arrival = self.arrivals.try_recv();
            self.is_over = matches!(arrival, Err(TryRecvError::Disconnected));
            let Ok((member, thing, charge)) = arrival else { break };
            let place = self.waiting.entry(member).or_default();
            self.turns.extend(place.is_empty().then_some(member));
            place.push_back((thing, charge));
        }
        let member = self.turns.pop_front()?;
        let place = self.waiting.get_mut(&member)?;
        let (thing, _) = place.pop_front()?;
        self.turns.extend((!place.is_empty()).then_some(member));
        Some((member, thing))
    }

    /// Whether the last [`Taker::take`] left anything.
    pub fn has_more(&self) -> bool {
        !self.turns.is_empty()
    }

    /// Whether the last [`Taker::take`] found the giver gone.
    pub fn is_over(&self) -> bool {
        self.is_over
    }
}

#[test]
fn a_flooder_fills_only_its_own_place_and_delays_another_by_one_turn() {
    let (mut giver, mut taker) = crossing(0, Waker::noop().clone());
    let given = (0..10_000).filter(|_| giver.give(1, "flood", 100)).count();
    assert!((100..=256).contains(&given));
    assert!(giver.give(2, "vote", 16_000));
    assert_eq!([taker.take(), taker.take()], [Some((1, "flood")), Some((2, "vote"))]);
    assert!(giver.give(1, "more", 100) && !giver.give(1, "too much", 100));
    drop(giver);
    assert_eq!(std::iter::from_fn(|| taker.take()).count(), given);
    assert!(taker.is_over());
}
