//! A running fleet, and ways to disturb and watch it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use stillframe_core::grid::Grid;
use stillframe_core::io::Standing;
use stillframe_core::lattice::Seq;
use stillframe_core::message::{Call, Route};
use stillframe_core::{Message, NodeId, Tuning};
use stillframe_liars::{Liar, Plot, Told};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, Verdict, World, ms, wire};

pub const MEMBERS: usize = 49;

type Forgeries = BTreeMap<(NodeId, NodeId), BTreeSet<Seq>>;

pub struct Fleet {
    pub world: World,
    pub grid: Grid,
}

impl Fleet {
    pub fn idle() -> Self {
        Self::tuned(Tuning::default())
    }

    pub fn tuned(tuning: Tuning) -> Self {
        let geography = Geography { regions: 1, ..Geography::default() };
        Self::settled(Setup { geography, tuning, ..Setup::new(MEMBERS) }, 5000)
    }

    /// Every member has been voting for `millis`.
    pub fn settled(setup: Setup, millis: u64) -> Self {
        let mut world = World::new(setup);
        world.start_all();
        let is_voting =
            |world: &World, pid| world.status(pid).unwrap().standing == Standing::Voting;
        let all_vote = |world: &World| (0..MEMBERS).all(|pid| is_voting(world, pid));
        assert!(world.run_until(ms(30_000), all_vote).unwrap());
        let mut fleet = Self { grid: Grid::new(&world.roster), world };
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

    /// Signs `call` with its proposer's key, and sends it directly.
    pub fn call(&mut self, call: Call, to: &[NodeId]) {
        let from = usize::from(call.proposer);
        let signed = call.sign(&self.world.roster, &self.world.keys[from]);
        self.world.send(from, to, Message::Call(Arc::new(signed), Route::Direct));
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
        for &id in plot.cast.keys() {
            let keys = self.world.keys[usize::from(id)].clone();
            let wrap = |node| Box::new(Liar::new(node, id, keys, plot, Told::default())) as _;
            self.world.turn_liar(id.into(), wrap);
        }
    }

    /// From now on, the seqs of the forged entries in bundles, by sender and recipient.
    pub fn note_forgeries(&mut self) -> Rc<RefCell<Forgeries>> {
        let noted = Rc::<RefCell<Forgeries>>::default();
        let (roster, shared) = (self.world.roster.clone(), noted.clone());
        self.drop_if(move |from, to, message| {
            let Message::Bundle { entries, .. } = message else { return false };
            for entry in entries.iter().filter(|entry| !entry.signed_entry().is_valid(&roster)) {
                shared.borrow_mut().entry((from, to)).or_default().insert(entry.seq);
            }
            false
        });
        noted
    }

    pub fn lead(&self) -> NodeId {
        self.world.status(0).unwrap().lead
    }

    pub fn heads(&mut self) -> Vec<NodeId> {
        calls(&self.watch(100)).last().unwrap().heads.clone()
    }

    /// A member of the last row that is neither the lead nor a head.
    pub fn bystander(&mut self) -> NodeId {
        let (heads, lead) = (self.heads(), self.lead());
        (0..MEMBERS as NodeId).rfind(|id| *id != lead && !heads.contains(id)).unwrap()
    }

    /// No operation has waited for a second, and the history keeps the promises.
    pub fn finish(self) {
        let world = &self.world;
        let is_stuck = |(_, op): (_, &stillframe_sim::clients::Operation)| {
            op.start + ms(1000) < world.now() && !world.watch.dishonest.contains(op.node)
        };
        assert!(!world.clients.pending().any(is_stuck));
        world.check_history().unwrap();
    }
}

pub fn calls(log: &[Arc<Parcel>]) -> impl Iterator<Item = &Call> {
    log.iter().filter_map(|parcel| wire::call(&parcel.message))
}

pub fn count(log: &[Arc<Parcel>], from: Option<NodeId>, kind: &str) -> usize {
    log.iter().filter(|it| it.kind == kind && from.is_none_or(|from| it.from == from)).count()
}
