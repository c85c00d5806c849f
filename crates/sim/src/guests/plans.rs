//! What a seed decides about the guests of a run.

use std::time::Duration;

use fastrand::Rng;
use stillframe_core::crypto::{Digest, SecretKeys};
use stillframe_core::ids::NARROW_SLOTS;
use stillframe_core::members::Members;
use stillframe_core::roster::{
    FIRST_OBSERVER, FOLLOWERS_FROM_VERSION, Follower, GuestEdit, GuestKeys, Limits, Location,
};
use stillframe_core::{NodeId, Time};
use stillframe_liars::Kind;
use stillframe_liars::guests::{FeedCast, FeedChoice, FollowerLie, GatewayLie, GuestLie};

use super::{Guests, Line, Visitor};
use crate::changes::Step;
use crate::chaos::Plan;
use crate::load::{Load, ValueKind, Values};
use crate::{Fault, World, any_magnitude};

/// The guests of a run, and what they do.
#[derive(Clone, Debug, Default)]
pub struct Crowd {
    pub light: NodeId,
    /// So many more light sites never run. They have the slots between the voters' and the others'.
    pub absent: NodeId,
    pub observers: NodeId,
    /// They have the slots after the light sites', and are spread over the regions in turn.
    pub followers: NodeId,
    /// Their scans and updates, while `per_second` is not zero.
    pub followers_load: Load,
    /// The share of their requests that name only voters' and followers' slots (F2).
    pub main_share: f64,
    /// The first of them tell one of these each to those that they feed.
    pub feed_lies: Vec<GatewayLie>,
    /// The last of them are hostile, each in one of these ways.
    pub hostile: Vec<FollowerLie>,
    /// What each voter has for sending to guests.
    pub voters_line: Line,
    /// Each guest's scans, and each light site's updates.
    pub per_second: f64,
    /// The length of a light site's values, if that is over 8 bytes.
    pub value_bytes: usize,
    /// What all light sites together may write, if not the default.
    pub total_bytes_per_second: Option<u32>,
    /// Each light site scans this many adjacent light slots, and each observer all slots. With none, they
    /// choose at random, and also watch and give up.
    pub adjacent: Option<NodeId>,
    /// Those slots lie evenly among all the light ones instead.
    pub are_scattered: bool,
    /// How often each guest starts again on an old folder, is paused, or loses its links unawares.
    pub faults_per_second: f64,
    /// The first light sites tell one of these each.
    pub guest_lies: Vec<GuestLie>,
    /// Each lying voter's gateway tells one of these.
    pub gateway_lies: Vec<GatewayLie>,
    /// The voters and followers that no guest's dial reaches.
    pub hidden: Members,
    /// The least time between one gateway's polls, if that is longer than usual.
    pub poll_gap: Duration,
    /// Clients give a request up after this long.
    pub timeout: Option<Duration>,
    /// Followers unpack each view on another thread, which takes this long.
    pub unpacks_in: Option<Duration>,
}

impl Plan {
    /// A run with light sites and observers. In one of three the roster changes too.
    pub fn with_guests(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed ^ 0x67_7565_7374);
        let members = [1, 4, 4, 4, 5, 7, 7, 10, 14, 20][rng.usize(..10)];
        let plan = if members > 4 && rng.bool() {
            let last = members as NodeId - 1;
            let steps = [Step::Move(0), Step::Rekey(last - 1), Step::Retire(last)];
            let steps = steps[..rng.usize(1..=3)].iter().map(|step| vec![*step]);
            Self::with_steps(seed, members, steps.collect(), rng)
        } else {
            Self::new(seed, Some(members))
        };
        let (light, hostile) = (rng.u32(1..=6), if rng.bool() { rng.usize(1..=4) } else { 0 });
        let guests = Crowd {
            light: light + hostile as NodeId,
            observers: rng.u32(..3),
            per_second: any_magnitude(rng, 0.3, 10.0),
            value_bytes: rng.usize(..=256),
            faults_per_second: any_magnitude(rng, 0.05, 2.0),
            guest_lies: (0..hostile).flat_map(|_| rng.choice(GuestLie::ALL)).collect(),
            gateway_lies: GatewayLie::ALL.into(),
            ..Crowd::default()
        };
        Self { guests: Some(guests), ..plan }
    }

    /// The same with followers and fed observers too, and so small a budget that followers often feed each other.
    pub fn with_followers(seed: u64) -> Self {
        let (rng, mut plan) =
            (&mut Rng::with_seed(seed ^ 0x666f_6c6c_6f77), Self::with_guests(seed));
        let values =
            [ValueKind::Tiny, ValueKind::Telemetry, ValueKind::Random(rng.usize(..20_000))];
        let followers = rng.u32(1..=16);
        plan.setup.tuning.feed_bytes_per_second = any_magnitude(rng, 1e3, 1e7) as u64;
        plan.guests = plan.guests.map(|crowd| Crowd {
            followers,
            followers_load: Load {
                updates_per_second: any_magnitude(rng, 0.3, 20.0),
                scans_per_second: any_magnitude(rng, 0.3, 10.0),
                values: values[rng.usize(..values.len())],
                ..Load::default()
            },
            feed_lies: (0..rng.u32(..=followers / 2))
                .flat_map(|_| rng.choice(GatewayLie::ALL))
                .collect(),
            ..crowd
        });
        plan
    }

    /// The same with f liars among the voters, every lie of the feed, hostile followers, some behind NAT, and
    /// blackouts. In every second run the roster changes too.
    pub fn with_lying_feeds(seed: u64) -> Self {
        let (rng, mut plan) = (&mut Rng::with_seed(seed ^ 0x6665_6564), Self::with_followers(seed));
        let members = plan.setup.members.clamp(4, 14);
        let (guests, feed_bytes_per_second) =
            (plan.guests, plan.setup.tuning.feed_bytes_per_second);
        let steps = [Step::Move(0), Step::Rekey(1), Step::Retire(members as NodeId)];
        let steps = steps[..rng.usize(1..=3)].iter().map(|step| vec![*step]).collect();
        plan = match rng.bool() {
            true => Self::with_steps(seed, members + 1, steps, rng),
            false => Self::new(seed, Some(members)),
        };
        plan.setup.tuning.feed_bytes_per_second = feed_bytes_per_second;
        plan.faults.push(Fault::Blackout);
        plan.lies = plan.lies.or_else(|| rng.choice(Kind::ALL).map(|kind| (*kind).into()));
        let FeedChoice { by_feeders, by_followers } = FeedChoice::mixed();
        plan.guests = guests.map(|crowd| {
            let first = plan.setup.members as NodeId + crowd.light;
            let hostile = 0..rng.u32(..=crowd.followers.min(6) / 2);
            Crowd {
                hostile: hostile.flat_map(|_| rng.choice(&by_followers)).copied().collect(),
                feed_lies: crowd
                    .feed_lies
                    .iter()
                    .flat_map(|_| rng.choice(&by_feeders))
                    .copied()
                    .collect(),
                hidden: (first..first + crowd.followers).filter(|_| rng.u8(..4) == 0).collect(),
                gateway_lies: by_feeders,
                ..crowd
            }
        });
        plan
    }
}

impl Plan {
    /// [`Plan::with_lying_feeds`] among so many light sites that followers are fed only the main slots at first.
    /// In every fourth run, the guests' slots lie on both sides of the last narrow one.
    pub fn with_homes(seed: u64) -> Self {
        let (rng, mut plan) =
            (&mut Rng::with_seed(seed ^ 0x686f_6d65), Self::with_lying_feeds(seed));
        let members = plan.setup.members as NodeId;
        plan.guests = plan.guests.map(|crowd| {
            let is_wide = seed.is_multiple_of(4);
            let more = if is_wide {
                NARROW_SLOTS as NodeId - members - 2
            } else {
                members + crowd.followers + 2
            };
            Crowd {
                absent: if is_wide { more } else { 0 },
                light: crowd.light + if is_wide { 2 } else { more },
                total_bytes_per_second: Some(u32::MAX),
                hidden: crowd
                    .hidden
                    .iter()
                    .map(|id| id + more + if is_wide { 2 } else { 0 })
                    .collect(),
                main_share: 1.0 - any_magnitude(rng, 0.001, 0.1),
                per_second: crowd.per_second.min(2.0),
                ..crowd
            }
        });
        plan
    }
}

impl World {
    /// Lists the crowd in the first roster. Call it before anything has started.
    pub fn admit_guests(&mut self, crowd: Crowd) {
        let (voters, regions) = (self.roster.slots(), self.setup.geography.regions);
        let absent = voters as NodeId..voters as NodeId + crowd.absent;
        let light = absent.end..absent.end + crowd.light;
        let followers = light.end..light.end + crowd.followers;
        let observers = FIRST_OBSERVER..FIRST_OBSERVER + crowd.observers;
        let keys = |id| GuestKeys::from(&SecretKeys::stand_in(id, 0).public());
        let mut edits = vec![
            GuestEdit::Admit(light.clone().map(keys).collect(), Some(Limits::default())),
            GuestEdit::Admit(observers.clone().map(keys).collect(), None),
        ];
        if !absent.is_empty() {
            let keys = absent.map(|slot| Digest::plain(&slot.to_be_bytes()).0);
            let keys = keys.map(|key| GuestKeys { signing: key, exchange: key }).collect();
            edits.insert(
                0,
                GuestEdit::Admit(keys, Some(Limits { value_bytes: 0, gap_ms: u32::MAX })),
            );
        }
        let follower = |id: NodeId| {
            let region = format!("region-{}", id as usize % regions);
            Follower {
                keys: keys(id),
                location: Location { address: format!("member-{id}:1"), region },
            }
        };
        edits.extend(
            (!followers.is_empty())
                .then(|| GuestEdit::Follow(followers.clone().map(follower).collect())),
        );
        edits.extend(crowd.total_bytes_per_second.map(GuestEdit::Cap));
        if crowd.followers > 0 {
            self.setup.wire_version = self.setup.wire_version.max(FOLLOWERS_FROM_VERSION);
        }
        self.roster = self.setup.roster(edits);
        self.watch.roster = self.roster.clone();
        for process in &mut self.processes {
            (process.listed, process.roster) = (self.roster.clone(), self.roster.clone());
        }
        self.watch.dishonest_guests = light.clone().take(crowd.guest_lies.len()).collect();
        let mut rng = Rng::with_seed(!self.setup.seed);
        let visitor = |(at, id)| {
            let mut visitor =
                Visitor::new(self.roster.clone(), id, crowd.guest_lies.get(at).copied(), &mut rng);
            let rank = followers.contains(&id).then(|| (id - followers.start) as usize);
            visitor.feed_lie = rank.and_then(|it| crowd.feed_lies.get(it)).copied();
            visitor
        };
        let ids = light.chain(observers).chain(followers.clone());
        let visitors = ids.enumerate().map(visitor).collect();
        let (lies_told, confirmed, servers, uplinks, wires, last_seat) = Default::default();
        let (tick_at, values) = (Time::ZERO, Values::new(Rng::with_seed(self.setup.seed)));
        let hostile = followers.clone().rev().zip(crowd.hostile.clone()).collect();
        let mut guests = Guests {
            crowd,
            visitors,
            lies_told,
            confirmed,
            servers,
            uplinks,
            values,
            wires,
            last_seat,
            tick_at,
            rng,
        };
        (0..guests.visitors.len()).for_each(|at| guests.open_feeder(at, &self.setup.tuning));
        self.guests = Some(guests);
        self.turn_feed_liars(&FeedCast { hostile, ..FeedCast::default() });
        self.visit(self.now);
    }
}
