//! What a lying voter, or a lying follower, tells the guests that dial it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stillframe_core::crypto::{Digest, hash_of};
use stillframe_core::lattice::{Entry, Equivocation, SignedEntry};
use stillframe_core::message::feed::{CellBody, Down, Up};
use stillframe_core::message::guest::{Errand, Runs, ToGateway, ToGuest};
use stillframe_core::{NodeId, Roster, Time};

use super::feed::{FeedLie, LyingFeeder};
use crate::Mutator;
use crate::sieges::{dense_change, empty_cells};

const DAWDLES_FOR: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GatewayLie {
    /// Takes connections, and answers nothing.
    Silent,
    /// Sends each message late.
    Dawdle,
    /// Shows today's tags with the first view that it ever made of those slots. It feeds drafts, and no certificate.
    Stale,
    SpoilTags,
    AlterValue,
    /// Leaves a changed slot out, so that the guest would keep its old value.
    HideChange,
    /// Answers polls, and drops entries and watches.
    OnlyPolls,
    /// Accuses slot 0 with a made-up proof.
    Slander,
    /// Says that it does not know the guest.
    Disown,
    Garble,
    /// Changes the fields of some messages. Seeds do not deal this one.
    Mutate,
    /// Answers truly, and adds the longest messages of empty cells or of the shortest edits. Seeds do not deal this one.
    Swell,
    /// Says that it is busy in place of every answer, and goes on saying so. Seeds do not deal this one.
    Busy,
    /// Lies only to those that it feeds.
    Feed(FeedLie),
}

impl GatewayLie {
    pub const ALL: [Self; 10] = [
        Self::Silent,
        Self::Dawdle,
        Self::Stale,
        Self::SpoilTags,
        Self::AlterValue,
        Self::HideChange,
        Self::OnlyPolls,
        Self::Slander,
        Self::Disown,
        Self::Garble,
    ];
}

fn slander() -> Equivocation {
    let [first, second] = [1, 2].map(|byte| SignedEntry {
        entry: Entry { slot: 0, seq: 4, digest: Digest([byte; 32]) },
        signature: [byte; 64],
    });
    Equivocation(first, second)
}

/// A guest, and the number that it gave an ask.
type AskId = (NodeId, u32);

pub struct LyingGateway {
    lie: GatewayLie,
    to_guest_bytes_max: usize,
    rng: fastrand::Rng,
    mutator: Option<Mutator>,
    feeder: Option<LyingFeeder>,
    /// The slots of each guest's asks, by number, and the first answer for each choice of slots.
    asked: BTreeMap<AskId, Option<Runs>>,
    first_views: Vec<(Option<Runs>, AskId, Vec<ToGuest>)>,
}

impl LyingGateway {
    pub fn new(lie: GatewayLie, roster: Arc<Roster>) -> Self {
        Self {
            to_guest_bytes_max: ToGuest::bytes_max(&roster),
            feeder: if let GatewayLie::Feed(lie) = lie {
                Some(LyingFeeder::new(lie, roster))
            } else {
                None
            },
            lie,
            rng: fastrand::Rng::with_seed(0),
            mutator: None,
            asked: BTreeMap::new(),
            first_views: Vec::new(),
        }
    }

    /// What the correct gateway inside it is given in place of `message`.
    pub fn hear(&mut self, now: Time, guest: NodeId, message: ToGateway) -> Vec<ToGateway> {
        match (&mut self.feeder, message) {
            (Some(feeder), ToGateway::Feed(message)) => {
                feeder.hear(now, guest, message).into_iter().map(ToGateway::Feed).collect()
            }
            (_, message) => self.sift(guest, message).into_iter().collect(),
        }
    }

    /// What it sends in place of `message`, in order, and after how long.
    pub fn tell(&mut self, now: Time, guest: NodeId, message: ToGuest) -> Vec<(Duration, ToGuest)> {
        let delay = DAWDLES_FOR * u32::from(self.lie == GatewayLie::Dawdle);
        match (&mut self.feeder, message) {
            (_, ToGuest::View { .. }) if self.lie == GatewayLie::Busy => {
                [0, 2, 4].map(|at| (Duration::from_secs(at), ToGuest::BUSY)).into()
            }
            (Some(feeder), ToGuest::Feed(message)) => {
                feeder.tell(now, guest, message).into_iter().map(|it| (it.0, it.1.into())).collect()
            }
            (_, message) => self.change(guest, message).into_iter().map(|it| (delay, it)).collect(),
        }
    }

    fn sift(&mut self, guest: NodeId, mut message: ToGateway) -> Option<ToGateway> {
        if let ToGateway::Feed(Up::Publish(_) | Up::CallRound | Up::Subscribe { .. }) = message {
            return Some(message).filter(|_| self.lie != GatewayLie::OnlyPolls);
        }
        if let ToGateway::Ask(ask) = &mut message {
            match self.lie {
                GatewayLie::OnlyPolls if !matches!(ask.errand, Errand::Poll { .. }) => return None,
                GatewayLie::Stale => {
                    ask.held = Default::default();
                    self.asked.insert((guest, ask.number), ask.slots.clone());
                }
                _ => {}
            }
        }
        Some(message)
    }

    fn change(&mut self, guest: NodeId, mut message: ToGuest) -> Vec<ToGuest> {
        match (self.lie, &mut message) {
            (GatewayLie::Silent | GatewayLie::Busy, _) => return Vec::new(),
            (GatewayLie::Garble, _) => message = super::garbled(&mut self.rng, message),
            (GatewayLie::Mutate, _) => return self.mutate(message),
            (
                GatewayLie::Swell,
                ToGuest::Feed(Down::Pong(_)) | ToGuest::Slots { is_last: true, .. },
            ) => {
                let swollen = match self.rng.bool() {
                    true => empty_cells(self.to_guest_bytes_max).into(),
                    false => ToGuest::Change(dense_change(self.to_guest_bytes_max).into()),
                };
                return vec![message, swollen];
            }
            (GatewayLie::Disown, _) => message = ToGuest::Unlisted(0),
            (GatewayLie::Stale, ToGuest::View { number, .. } | ToGuest::Slots { number, .. }) => {
                return self.replay((guest, *number), message);
            }
            (GatewayLie::Stale, ToGuest::Feed(Down::Certified(..))) => return Vec::new(),
            (
                GatewayLie::SpoilTags,
                ToGuest::Tags { parts, .. } | ToGuest::Feed(Down::Tags { parts, .. }),
            ) => {
                parts.iter_mut().flat_map(|part| &mut part.tags).for_each(|tag| *tag ^= 1);
            }
            (GatewayLie::AlterValue, ToGuest::Slots { slots, .. }) => {
                slots.iter_mut().take(1).for_each(|slot| slot.value = Some("false".into()));
            }
            (GatewayLie::HideChange, ToGuest::Slots { slots, .. }) => _ = slots.pop(),
            (GatewayLie::AlterValue, ToGuest::Feed(Down::Cells { cells, .. })) => {
                cells.iter_mut().take(1).for_each(|it| it.body = CellBody::Whole("false".into()));
            }
            (GatewayLie::HideChange, ToGuest::Feed(Down::Cells { cells, .. })) => _ = cells.pop(),
            (GatewayLie::Slander, ToGuest::View { marks, .. }) => marks.push(slander()),
            (GatewayLie::Slander, ToGuest::Feed(Down::Pong(_))) => {
                return vec![message, Down::Marks(vec![slander()]).into()];
            }
            _ => {}
        }
        vec![message]
    }

    fn mutate(&mut self, message: ToGuest) -> Vec<ToGuest> {
        // Its first message differs from run to run, and so makes a seed.
        let mutator = self.mutator.get_or_insert_with(|| {
            let hash = hash_of("seed", &message).0;
            Mutator::new(fastrand::Rng::with_seed(u64::from_le_bytes(std::array::from_fn(|at| {
                hash[at]
            }))))
        });
        mutator.learn(&message);
        match mutator.rng.u8(..12) {
            0 | 1 => vec![mutator.mutate(message)],
            2 => vec![mutator.mutate(message.clone()), message],
            3 => mutator.make_up().into_iter().chain([message]).collect(),
            _ => vec![message],
        }
    }

    fn replay(&mut self, ask: AskId, message: ToGuest) -> Vec<ToGuest> {
        let slots = self.asked.get(&ask).cloned().flatten();
        let Some((_, first, view)) = self.first_views.iter_mut().find(|it| it.0 == slots) else {
            self.first_views.push((slots, ask, vec![message.clone()]));
            return vec![message];
        };
        if *first == ask {
            view.push(message.clone());
            return vec![message];
        }
        let mut old = if matches!(message, ToGuest::View { .. }) { view.clone() } else { vec![] };
        for message in &mut old {
            if let ToGuest::View { number, .. } | ToGuest::Slots { number, .. } = message {
                *number = ask.1;
            }
        }
        old
    }
}
