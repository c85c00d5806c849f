//! Lets members that can only dial out take part. See `journal/nat.md`.
//!
//! Such a member is **hidden**, and any other is **public**. A hidden member finds that out by
//! asking peers to dial it (`test`). It then **knocks** at every public member, which keeps a path
//! open each way (`knocks`). What it has for other hidden members goes through a public one.
//!
//! A [`Router`] stands between a site and its transport. The site only learns who is hidden, and
//! gives those no work for others.

mod knocks;
mod test;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use self::knocks::Knocks;
use self::test::Test;
use crate::context::{Budget, Context};
use crate::crypto::{Digest, SecretKeys, encode};
use crate::handover::Note;
use crate::members::Members;
use crate::message::Lane;
use crate::{Message, NodeId, Output, Roster, Status, Time, Tuning};

/// One member may have this node forward as many bytes as the waves take, and save up this long.
const FORWARDING_SAVED: Duration = Duration::from_secs(1);

/// Between two routers. It belongs to no roster.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Nat {
    /// Dial me, so that I learn whether anyone can.
    Test,
    /// The sender has begun to.
    Testing,
    /// The sender is hidden. With `lists`, it wants to know who else is.
    Knock {
        lists: bool,
    },
    /// The sender is public, and has been knocked at by these.
    Open(Option<Members>),
    /// Dial me, since I cannot dial you.
    Call {
        is_bulk: bool,
    },
    /// Pass this on. Each recipient has a tag, by which it knows who wrote it.
    Forward {
        to: Vec<(NodeId, Digest)>,
        is_bulk: bool,
        message: Bytes,
    },
    Forwarded {
        from: NodeId,
        tag: Digest,
        is_bulk: bool,
        message: Bytes,
    },
    /// From a router to its own site: the members to count as hidden.
    Hidden(Members),
}

impl Nat {
    /// Gives `message` back if it is not for a router.
    pub fn of(message: Message) -> Result<Self, Message> {
        let Message::Handover(note) = message else { return Err(message) };
        if let Note::Nat(nat) = *note { Ok(nat) } else { Err(Message::Handover(note)) }
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Forward { is_bulk, .. } | Self::Forwarded { is_bulk, .. } => lane(*is_bulk),
            _ => Lane::Control,
        }
    }
}

impl From<Nat> for Message {
    fn from(nat: Nat) -> Self {
        Note::Nat(nat).into()
    }
}

fn lane(is_bulk: bool) -> Lane {
    if is_bulk { Lane::Bulk } else { Lane::Control }
}

/// [`Status::margin`], given that the `hidden` reach each other only while a public member is left.
pub fn margin(status: &Status, roster: &Roster, hidden: &Members) -> i64 {
    let is_lost = |id: &NodeId| status.unheard.contains(id) || status.shunned.contains(id);
    let relays = roster.voters().iter().filter(|id| !hidden.contains(*id) && !is_lost(id));
    status.margin(roster).min(relays.count().saturating_sub(1) as i64)
}

/// What a router needs of its driver.
#[derive(Debug)]
pub enum Errand {
    /// Send this as it is.
    Send(Vec<NodeId>, Message),
    /// Make a new connection, even if there is one.
    Dial(NodeId, Lane),
    /// The site is to be told that these are `hidden`. From now on, all that it sends to those that
    /// are `indirect` goes to [`Router::forward`].
    Routes { hidden: Members, indirect: Members },
}

pub struct Router {
    cx: Context,
    keys: SecretKeys,
    pair_keys: BTreeMap<NodeId, [u8; 32]>,
    test: Test,
    knocks: Knocks,
    /// As last given in [`Errand::Routes`].
    routes: (Members, Members),
    forwarded: BTreeMap<NodeId, Budget>,
    errands: VecDeque<Errand>,
}

impl Router {
    pub fn new(
        roster: Arc<Roster>,
        me: NodeId,
        keys: SecretKeys,
        tuning: Tuning,
        entropy: [u8; 32],
    ) -> Self {
        let (pair_keys, test, knocks, routes, forwarded, errands) = Default::default();
        let cx = Context::new(roster, me, tuning, entropy, Time::ZERO);
        Self { cx, keys, pair_keys, test, knocks, routes, forwarded, errands }
    }

    /// `roster` must list this member.
    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        let cx = &mut self.cx;
        *cx = Context::new(roster, cx.me, cx.tuning.clone(), cx.entropy(), cx.now);
        self.pair_keys.clear();
    }

    /// A handshake with `peer` has succeeded, by TCP or by UDP.
    pub fn handle_meeting(&mut self, now: Time, peer: NodeId) {
        if self.begin(now, peer) {
            self.test.note_met(&self.cx, peer);
            self.knocks.note_met(&mut self.cx, peer);
        }
    }

    /// `peer` has dialled this node.
    pub fn handle_dialled(&mut self, now: Time, peer: NodeId) {
        if self.begin(now, peer) {
            self.test.note_dialled(&self.cx, peer);
        }
    }

    /// The transport has begun to dial `peer`. `is_barred`: that has failed, though the peer is up.
    pub fn handle_dialling(&mut self, now: Time, peer: NodeId, lane: Lane, is_barred: bool) {
        let is_needed = !self.test.is_hidden() && (is_barred || self.routes.0.contains(peer));
        if is_needed && self.begin(now, peer) {
            self.cx.send(peer, Nat::Call { is_bulk: lane == Lane::Bulk });
        }
    }

    /// Sets the time, and says whether `peer` is another voter.
    fn begin(&mut self, now: Time, peer: NodeId) -> bool {
        (self.cx.now, self.cx.deadline) = (now, now);
        peer != self.cx.me && self.cx.roster.voters().contains(peer)
    }

    /// `from` must be authenticated. Returns a message for the site, and who wrote it.
    pub fn handle_message(
        &mut self,
        now: Time,
        from: NodeId,
        nat: Nat,
    ) -> Option<(NodeId, Message)> {
        self.begin(now, from).then_some(())?;
        let cx = &mut self.cx;
        match nat {
            Nat::Test => {
                self.errands.push_back(Errand::Dial(from, Lane::Control));
                cx.send(from, Nat::Testing);
            }
            Nat::Testing => self.test.note_promise(cx, from),
            Nat::Knock { lists } => self.knocks.handle_knock(cx, from, lists),
            Nat::Open(hidden) => self.knocks.handle_open(cx, from, hidden),
            Nat::Call { is_bulk } => {
                self.errands.push_back(Errand::Dial(from, lane(is_bulk)));
                self.test.note_called();
            }
            Nat::Forward { to, is_bulk, message } => {
                let budget = self.forwarded.entry(from).or_default();
                // A small message costs about as much work as a full packet.
                let cost = cx.time_for(message.len().max(1500));
                for (to, tag) in to {
                    if to != cx.me
                        && cx.roster.voters().contains(to)
                        && budget.try_spend(now, cost, FORWARDING_SAVED)
                    {
                        let message = message.clone();
                        cx.send(to, Nat::Forwarded { from, tag, is_bulk, message });
                    }
                }
            }
            Nat::Forwarded { from, tag, message, .. } => {
                let right = self.tag(from, (from, self.cx.me), Digest::of(&message))?;
                let message = Message::decode(&message).ok().filter(|_| right == tag.0)?;
                return Some((from, Nat::of(message).err()?));
            }
            Nat::Hidden(_) => {}
        }
        None
    }

    /// Sends `message` through a public member, if possible one that has not fallen silent.
    pub fn forward(
        &mut self,
        to: &[NodeId],
        message: &Message,
        is_silent: impl Fn(NodeId) -> bool,
    ) {
        if to.is_empty() {
            return;
        }
        let Some(relay) = self.knocks.pick_relay(&mut self.cx, is_silent) else { return };
        let (me, is_bulk) = (self.cx.me, message.lane() == Lane::Bulk);
        let message = Bytes::from(message.encode());
        let digest = Digest::of(&message);
        let tagged = |to: &NodeId| Some((*to, Digest(self.tag(*to, (me, *to), digest)?.into())));
        let to = to.iter().filter_map(tagged).collect();
        self.cx.send(relay, Nat::Forward { to, is_bulk, message });
    }

    pub fn hidden(&self) -> &Members {
        &self.routes.0
    }

    /// The recipients that [`Router::forward`] is for.
    pub fn indirect(&self) -> &Members {
        &self.routes.1
    }

    /// Only this node and `peer` can make it. Comparing it takes constant time.
    fn tag(&mut self, peer: NodeId, way: (NodeId, NodeId), digest: Digest) -> Option<blake3::Hash> {
        let Self { cx, keys, .. } = self;
        let theirs = cx.roster.keys(peer).filter(|_| peer != cx.me)?;
        let key = self.pair_keys.entry(peer).or_insert_with(|| {
            let material = encode(&(cx.roster.listing().cluster, keys.shared_with(theirs)));
            blake3::derive_key("stillframe forwarding key", &material)
        });
        Some(blake3::keyed_hash(key, &encode(&(way, digest))))
    }

    pub fn advance(&mut self, now: Time) {
        if now < self.cx.deadline {
            return;
        }
        let cx = &mut self.cx;
        (cx.now, cx.deadline) = (now, Time::MAX);
        self.test.advance(cx);
        self.knocks.advance(cx, self.test.is_hidden());
        let routes = self.knocks.routes(cx);
        if routes != self.routes {
            self.routes = routes.clone();
            self.errands.push_back(Errand::Routes { hidden: routes.0, indirect: routes.1 });
        }
    }

    pub fn poll_errand(&mut self) -> Option<Errand> {
        self.errands.pop_front().or_else(|| match self.cx.outputs.pop_front()? {
            Output::Send { to, message } => Some(Errand::Send(to, message)),
            _ => unreachable!("a router gives no other output"),
        })
    }

    /// When to call [`Router::advance`] if nothing happens first.
    pub fn deadline(&self) -> Time {
        self.cx.deadline
    }
}
