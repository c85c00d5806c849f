//! A running fleet, and ways to disturb and watch it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use stillframe_core::grid::Grid;
use stillframe_core::io::Standing;
use stillframe_core::lattice::{Certificate, Published, Round, Seq};
use stillframe_core::message::{Proposal, Want};
use stillframe_core::{Message, NodeId, Order, Tuning};
use stillframe_liars::{Liar, Plot};
use stillframe_sim::clients::Operation;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, Verdict, World, ms, wire};

pub const MEMBERS: usize = 49;
/// A member of the last row that is no block's first hub.
pub const X: NodeId = 48;

type Forgeries = BTreeMap<(NodeId, NodeId), BTreeSet<Seq>>;

pub struct Fleet {
    pub world: World,
    pub grid: Grid,
    has_liars: bool,
}

impl Fleet {
    pub fn of(world: World) -> Self {
        Self { grid: Grid::new(&world.roster, &world.setup.tuning), world, has_liars: false }
    }

    pub fn idle() -> Self {
        Self::idle_with(Setup::new(MEMBERS))
    }

    pub fn busy_under_version_8() -> Self {
        Self::loaded(Self::idle_with(Setup::new(MEMBERS).under_version_8()))
    }

    fn idle_with(setup: Setup) -> Self {
        let geography = Geography { regions: 1, ..Geography::default() };
        Self::settled(Setup { geography, ..setup }, 5000)
    }

    /// Every member has been voting for `millis`.
    pub fn settled(setup: Setup, millis: u64) -> Self {
        let mut world = World::new(setup);
        world.start_all();
        let is_voting =
            |world: &World, pid| world.status(pid).unwrap().standing == Standing::Voting;
        let all_vote = |world: &World| (0..MEMBERS).all(|pid| is_voting(world, pid));
        assert!(world.run_until(ms(30_000), all_vote).unwrap());
        let mut fleet = Self::of(world);
        fleet.watch(millis);
        fleet
    }

    pub fn busy() -> Self {
        Self::loaded(Self::idle())
    }

    pub fn loaded(mut fleet: Self) -> Self {
        fleet.world.clients.loads.fill(Load {
            updates_per_second: 10.0,
            scans_per_second: 5.0,
            values: ValueKind::Random(64),
            impatience: 0.0,
        });
        (0..MEMBERS).for_each(|pid| fleet.world.begin_load(pid));
        fleet.watch(500);
        fleet
    }

    /// Runs on, and returns what was sent meanwhile.
    pub fn watch(&mut self, millis: u64) -> Vec<Arc<Parcel>> {
        self.world.transport.log = Some(Vec::new());
        self.world.run_for(ms(millis)).unwrap();
        self.world.transport.log.take().unwrap()
    }

    pub fn drop_if(&mut self, mut picks: impl FnMut(NodeId, NodeId, &Message) -> bool + 'static) {
        self.world.filter(move |parcel, to| match picks(parcel.from, to, &parcel.message) {
            true => Verdict::Drop,
            false => Verdict::Pass,
        });
    }

    pub fn hang(&mut self, ids: &[NodeId]) {
        for &id in ids {
            self.world.watch.dishonest.insert(id);
            self.world.set_paused(id as usize, true);
        }
    }

    pub fn corrupt(&mut self, lies: &str) -> Plot {
        let plot = self.plot(lies);
        self.enact(&plot);
        plot
    }

    /// Only `id` lies.
    pub fn corrupt_one(&mut self, id: NodeId, lie: &str) {
        let mut plot = self.plot(lie);
        plot.cast = [(id, plot.cast.pop_first().unwrap().1)].into();
        self.enact(&plot);
    }

    fn plot(&self, lies: &str) -> Plot {
        let (roster, tuning) = (self.world.roster.clone(), self.world.setup.tuning.clone());
        Plot::new(roster, tuning, &lies.parse().unwrap(), self.world.faults_max, 0)
    }

    fn enact(&mut self, plot: &Plot) {
        self.has_liars = true;
        for &id in plot.cast.keys() {
            let keys = self.world.keys[id as usize].clone();
            let told = self.world.told.clone();
            let wrap = |node| Box::new(Liar::new(node, id, keys, plot, told)) as _;
            self.world.turn_liar(id as usize, wrap);
        }
    }

    /// From now on, the seqs of the forged entries in bundles, by sender and recipient.
    pub fn note_forgeries(&mut self) -> Rc<RefCell<Forgeries>> {
        let noted = Rc::<RefCell<Forgeries>>::default();
        let (roster, shared) = (self.world.roster.clone(), noted.clone());
        self.drop_if(move |from, to, message| {
            let Message::Bundle(entries) = message else { return false };
            let whole = entries.iter().filter(|it| it.base == 0).map(|it| Published {
                slot: it.slot,
                seq: it.seq,
                signature: it.signature,
                value: it.bytes.clone(),
            });
            for entry in whole.filter(|entry| !entry.signed_entry().is_valid(&roster)) {
                shared.borrow_mut().entry((from, to)).or_default().insert(entry.seq);
            }
            false
        });
        noted
    }

    pub fn round_at(&self, id: NodeId) -> Round {
        self.world.status(id as usize).map_or(0, |status| status.round)
    }

    /// The last round that any member has seen certified.
    pub fn round(&self) -> Round {
        (0..MEMBERS as NodeId).map(|id| self.round_at(id)).max().unwrap()
    }

    /// Gives the order of any round.
    pub fn orders(&self) -> impl Fn(Round) -> Order + use<> {
        let (roster, tuning) = (self.world.roster.clone(), Tuning::default());
        let grid = Grid::new(&roster, &tuning);
        move |round| Order::new(&roster, &grid, &tuning, round)
    }

    /// The order of the next round that no one has cut yet, once the fleet is in that round.
    pub fn line(&mut self) -> Vec<NodeId> {
        let (round, is_idle) =
            (self.round(), self.world.clients.loads[0].updates_per_second == 0.0);
        while !is_idle && self.round() == round {
            self.watch(1);
        }
        self.orders()(self.round() + 1).members().to_vec()
    }

    /// A certificate that no quorum signed.
    pub fn forged_certificate(&mut self) -> Message {
        let log = self.watch(100);
        let last = log.iter().rev().find_map(|it| wire::certificate(&it.message));
        let mut forged = Certificate::clone(last.unwrap());
        forged.ballot.round += 100;
        Message::Certificate(Box::new(forged))
    }

    /// Runs on, and returns the sorted waits of the updates, or else the scans, that correct members begin
    /// meanwhile. An update must finish within a second more, and a scan within half that.
    pub fn waits(&mut self, of_updates: bool, millis: u64) -> Vec<Duration> {
        let world = &mut self.world;
        let first = world.clients.operations.len();
        world.run_for(ms(millis)).unwrap();
        let last = world.clients.operations.len();
        world.run_for(ms(if of_updates { 1000 } else { 500 })).unwrap();
        let counts = |op: &&Operation| {
            op.value.is_some() == of_updates && !world.watch.dishonest.contains(op.node)
        };
        let operations = world.clients.operations[first..last].iter().filter(counts);
        let wait = |op: &Operation| op.answer.as_ref().expect("it is unfinished").at - op.start;
        let mut waits = Vec::from_iter(operations.map(wait));
        waits.sort_unstable();
        world.check_history().unwrap();
        waits
    }

    pub fn median_update(&mut self, millis: u64) -> Duration {
        let waits = self.waits(true, millis);
        waits[waits.len() / 2]
    }

    /// Whether an update at each of `ids` finishes in time.
    pub fn serves(&mut self, ids: &[NodeId], millis: u64) -> bool {
        let requests = Vec::from_iter(ids.iter().map(|id| self.world.update((*id) as usize)));
        let is_served =
            |world: &World| requests.iter().all(|it| world.clients.answer(*it).is_some());
        self.world.run_until(ms(millis), is_served).unwrap()
    }

    /// No operation has waited for a second, any liars have lied, and the history keeps the promises.
    pub fn finish(self) {
        let world = &self.world;
        assert!(!self.has_liars || world.told.count() > 0, "no lie was told");
        let is_stuck = |(_, op): (_, &Operation)| {
            op.start + ms(1000) < world.now() && !world.watch.dishonest.contains(op.node)
        };
        assert_eq!(world.clients.pending().find(|it| is_stuck(*it)).map(|(_, op)| op.node), None);
        world.check_history().unwrap();
    }
}

/// Each cut, with its cutter.
pub fn cuts(log: &[Arc<Parcel>]) -> impl Iterator<Item = (NodeId, &Proposal)> {
    log.iter().filter_map(|parcel| match &parcel.message {
        Message::Cut(proposal) => Some((parcel.from, &**proposal)),
        _ => None,
    })
}

/// How often `from` asked for a whole view.
pub fn views_wanted(log: &[Arc<Parcel>], from: NodeId) -> usize {
    let is_it =
        |message: &Message| matches!(message, Message::Want { want: Want::View { .. }, .. });
    log.iter().filter(|it| it.from == from && is_it(&it.message)).count()
}

pub fn count(log: &[Arc<Parcel>], from: Option<NodeId>, kind: &str) -> usize {
    log.iter().filter(|it| it.kind == kind && from.is_none_or(|from| it.from == from)).count()
}
