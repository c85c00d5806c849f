//! The followers of `measure`: their lines, their load, and their part of the report.

use std::collections::BTreeMap;
use std::ops::Range;

use stillframe_core::{NodeId, Time};

use super::report::{quantile, table};
use super::{CELLULAR, Cast, Options, THIN};
use crate::World;
use crate::guests::{Crowd, Guests, Line, Visitor, Wish};

/// What each voter has sent to followers, and what each follower has sent, in messages and in bytes.
type Sent = [Vec<(usize, usize)>; 2];

impl Options {
    pub(super) fn admit_followers(&self, world: &mut World) {
        let fibre = self.link_mbit.map(|mbit| Line::new(mbit, 0.0)).unwrap_or_default();
        let crowd = Crowd { followers: self.followers, adjacent: Some(0), ..Crowd::default() };
        world.admit_guests(Crowd {
            followers_load: self.loads(1.0)[0],
            voters_line: fibre,
            ..crowd
        });
        let sites = self.n + self.followers as usize;
        let slow =
            [(self.cellular, CELLULAR), (self.thin, THIN)].map(|(portion, (lag, loss, mbit))| {
                std::iter::repeat_n((lag, Line::new(mbit, loss)), portion.of(sites))
            });
        let mut lines = Vec::from_iter(slow.into_iter().flatten());
        lines.resize(self.followers as usize, (Time::ZERO, fibre));
        world.rng.shuffle(&mut lines);
        for (visitor, (lag, line)) in
            world.guests.iter_mut().flat_map(|it| &mut it.visitors).zip(lines)
        {
            visitor.one_way = self.round_trip_near / 2 + lag;
            (visitor.uplink, visitor.downlink) = (line, line);
        }
    }

    /// The members that lie to each other lie to their followers too.
    pub(super) fn corrupt_feeds(&self, world: &mut World, cast: &Cast) {
        let Some(choice) = self.feed_lie.as_ref().filter(|_| self.followers > 0) else { return };
        let count = self.liars.unwrap_or(world.roster.faults());
        let any = world.rng.fork().choose_multiple(world.roster.voters().iter(), count);
        let voters = if cast.is_empty() { any } else { cast.keys().copied().collect() };
        let voters = voters.into_iter().collect();
        world.turn_feed_liars(&choice.cast(
            &world.roster,
            &voters,
            self.lying_followers,
            self.seed,
        ));
    }

    pub(super) fn load_followers(&self, world: &mut World) {
        let guests = world.guests.iter_mut().filter(|_| self.followers > 0);
        guests.for_each(|it| it.crowd.per_second = self.scans);
    }
}

fn followers(world: &World) -> impl Iterator<Item = &Visitor> {
    world.guests.iter().flat_map(|it| &it.visitors).filter(|it| world.roster.is_follower(it.id))
}

pub(super) fn sent(world: &World) -> Sent {
    let by_voters =
        world.guests.iter().flat_map(|it| (0..world.setup.members).map(|pid| it.sent_by(pid)));
    [by_voters.collect(), followers(world).map(|it| it.uplink.carried).collect()]
}

/// Whether every call that had begun by `at` has been answered.
pub(super) fn are_served(world: &World, at: Time) -> bool {
    followers(world).all(|it| it.unfinished(at).is_none())
}

pub(super) fn report(guests: &Guests, span: Range<Time>, [before, after]: [Sent; 2]) -> String {
    let mut waits = table(&["followers, ms", "count", "p50", "p90", "p99", "max"]);
    let kind = |it: &Visitor| match it.downlink.mbit {
        mbit if mbit == Some(THIN.2) => "thin",
        mbit if mbit == Some(CELLULAR.2) => "cellular",
        _ => "fibre",
    };
    for group in ["fibre", "cellular", "thin"] {
        for (name, wish) in [("scan", Wish::Scan), ("update", Wish::Update)] {
            let mut all = Vec::new();
            for visitor in guests.visitors.iter().filter(|it| kind(it) == group && !it.is_hostile())
            {
                let timed = visitor.waits.iter().filter(|it| it.0 == wish && span.contains(&it.1));
                all.extend(timed.map(|(.., wait)| wait.as_secs_f64() * 1e3));
                all.extend(
                    visitor.open_since(wish).filter(|at| span.contains(at)).map(|_| f64::INFINITY),
                );
            }
            let figures = [0.5, 0.9, 0.99, 1.0].map(|it| format!("{:.1}", quantile(&mut all, it)));
            let row = [format!("{group} {name}"), all.len().to_string()].into_iter().chain(figures);
            (!all.is_empty()).then(|| waits.add_row(row));
        }
    }
    let mut costs = table(&["sent on followers' links", "messages/s", "Mbit/s", "most Mbit/s"]);
    let seconds = (span.end - span.start).as_secs_f64();
    for ((name, before), after) in
        ["by a voter", "by a follower"].into_iter().zip(before).zip(after)
    {
        let each = Vec::from_iter(before.iter().zip(&after).map(|(old, new)| {
            ((new.0 - old.0) as f64 / seconds, (new.1 - old.1) as f64 * 8e-6 / seconds)
        }));
        let mean =
            |part: fn(&(f64, f64)) -> f64| each.iter().map(part).sum::<f64>() / each.len() as f64;
        let figures =
            [mean(|it| it.0), mean(|it| it.1), each.iter().map(|it| it.1).fold(0.0, f64::max)];
        costs.add_row([name.into()].into_iter().chain(figures.map(|it| format!("{it:.1}"))));
    }
    let correct = guests.visitors.iter().filter(|it| kind(it) == "fibre" && !it.is_hostile());
    let slowest =
        correct.flat_map(|it| it.waits.iter().map(|(wish, at, wait)| (*wait, it.id, *at, *wish)));
    let slowest = slowest.filter(|it| span.contains(&it.2)).max_by_key(|it| it.0);
    let slowest = slowest.map(|(_, id, at, wish)| {
        format!("the slowest on fibre: {wish:?} at {id}, from {at:.3?}\n")
    });
    let dials = guests.visitors.iter().map(|it| it.dials).sum::<usize>() as f64
        / guests.visitors.len() as f64;
    let (slowest, depths) = (slowest.unwrap_or_default(), depths(guests));
    format!(
        "{waits}\n{slowest}\n{costs}\nfollowers by hops from a voter: {depths:?}, after {dials:.1} dials each\n\n"
    )
}

fn depths(guests: &Guests) -> BTreeMap<usize, usize> {
    let upstreams =
        BTreeMap::<NodeId, _>::from_iter(guests.visitors.iter().map(|it| (it.id, it.upstream())));
    let mut counts = BTreeMap::new();
    for first in upstreams.values() {
        let way = std::iter::successors(*first, |id| *upstreams.get(id)?);
        *counts.entry(way.take(upstreams.len()).count()).or_default() += 1;
    }
    counts
}
