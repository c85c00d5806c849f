//! Members that run but cannot vote. They say so themselves, and only operators act on it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::HEARD_WITHIN;
use crate::io::Standing;
use crate::members::Members;
use crate::{Message, Node, NodeId, Time};

const TELL_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Abstainers {
    /// What each member last said of itself, and when.
    said: BTreeMap<NodeId, (bool, Time)>,
    /// Those in the lead's last report, and its time.
    reported: (Members, Time),
    /// Whom this node has told that it abstains, and when it last did.
    told: (Members, Option<Time>),
}

impl Abstainers {
    pub fn note(&mut self, peer: NodeId, abstains: bool, now: Time) {
        self.said.insert(peer, (abstains, now));
    }

    pub fn note_report(&mut self, abstaining: &Members, now: Time) {
        self.reported = (abstaining.clone(), now);
    }

    /// Those that have lately told this node so themselves.
    pub fn heard(&self, now: Time) -> Members {
        self.said.keys().copied().filter(|id| self.own_word(*id, now) == Some(true)).collect()
    }

    pub fn contains(&self, peer: NodeId, now: Time) -> bool {
        let (reported, at) = &self.reported;
        self.own_word(peer, now).unwrap_or(reported.contains(peer) && now < *at + HEARD_WITHIN)
    }

    fn own_word(&self, peer: NodeId, now: Time) -> Option<bool> {
        let (abstains, at) = self.said.get(&peer)?;
        (now < *at + HEARD_WITHIN).then_some(*abstains)
    }
}

impl Node {
    pub(crate) fn can_vote(&self, now: Time) -> bool {
        self.saved_standing() == Standing::Voting && !self.disk.hangs(now)
    }

    /// Tells the lead, and the peers that would otherwise count it for having heard from it.
    pub(crate) fn advance_abstaining(&mut self) {
        let (now, can_vote, lead) = (self.cx.now, self.can_vote(self.cx.now), self.lead());
        let (told, at) = &mut self.peers.abstainers.told;
        if can_vote {
            self.cx.send_all(std::mem::take(told).iter().collect(), Message::Abstaining(false));
        } else if now >= *at.get_or_insert(now) + TELL_EVERY {
            let mut to = self.peers.heard(now);
            to.extend([lead, self.cx.me]);
            let (told, at) = &mut self.peers.abstainers.told;
            told.extend(to.iter());
            *at = Some(now);
            self.cx.send_all(to.iter().collect(), Message::Abstaining(true));
        }
    }
}
