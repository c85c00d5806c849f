//! A settled fleet in which a script speaks for the liars.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use stillframe_core::crypto::Digest;
use stillframe_core::grid::Grid;
use stillframe_core::io::Standing;
use stillframe_core::lattice::{Batch, Cut, Places, Published, Round};
use stillframe_core::message::{Goods, Proposal, Want};
use stillframe_core::{Message, NodeId, Order, RequestId};
use stillframe_sim::process::Parcel;
use stillframe_sim::{Hints, Setup, Verdict, World, ms};

/// What liars may cost an operation.
const DELAY_MAX: Duration = ms(5000);

pub struct Fleet {
    world: World,
    pub grid: Grid,
    /// The requests that nodes have sent, each with its recipient.
    wants: std::sync::mpsc::Receiver<(NodeId, NodeId, Digest, Want)>,
    wanting: std::sync::mpsc::Sender<(NodeId, NodeId, Digest, Want)>,
}

impl Deref for Fleet {
    type Target = World;
    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Fleet {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

impl Fleet {
    pub fn new(members: usize) -> Self {
        Self::with(Setup::new(members))
    }

    pub fn with(setup: Setup) -> Self {
        let (members, mut world) = (setup.members, World::new(setup));
        world.transport.hints = Hints::Absent;
        world.start_all();
        let votes = |it: &World, pid| it.status(pid).unwrap().standing == Standing::Voting;
        assert!(world.run_until(DELAY_MAX, |it| (0..members).all(|pid| votes(it, pid))).unwrap());
        let (grid, (wanting, wants)) =
            (Grid::new(&world.roster, &world.setup.tuning), std::sync::mpsc::channel());
        let mut fleet = Self { world, grid, wants, wanting };
        fleet.lose(|_, _| false);
        fleet.wait(ms(1000));
        fleet
    }

    /// From now on, loses the messages that `picks`, given their recipient.
    pub fn lose(&mut self, picks: impl Fn(&Parcel, NodeId) -> bool + 'static) {
        let wanting = self.wanting.clone();
        self.filter(move |parcel, to| {
            if let Message::Want { job, want } = parcel.message.bare() {
                wanting.send((parcel.from, to, *job, want.clone())).unwrap();
            }
            if picks(parcel, to) { Verdict::Drop } else { Verdict::Pass }
        });
    }

    pub fn wait(&mut self, span: Duration) {
        self.run_for(span).unwrap();
    }

    /// The round that is open.
    pub fn round(&self) -> Round {
        self.watch.height().round + 1
    }

    pub fn order(&self, round: Round) -> Vec<NodeId> {
        Order::new(&self.roster, &self.grid, &self.setup.tuning, round).members().to_vec()
    }

    /// Has `writer` write until `round` is open.
    pub fn write_until(&mut self, writer: NodeId, round: Round) {
        while self.round() < round {
            let update = self.update(writer as usize);
            self.finish(&[update], |_| {});
        }
        self.wait(ms(50));
    }

    /// From now on these members say only what the script has them say.
    pub fn take_over(&mut self, liars: &[NodeId]) {
        for &liar in liars {
            self.watch.dishonest.insert(liar);
            self.crash(liar as usize);
        }
    }

    pub fn correct(&self) -> Vec<NodeId> {
        self.roster.voters().iter().filter(|id| !self.watch.dishonest.contains(*id)).collect()
    }

    /// `liar` offers a cut that only its batch's id names.
    pub fn offer(&mut self, liar: NodeId, to: &[NodeId], round: Round, batch: Digest) {
        self.offer_cut(liar, to, Cut { round, batch, root: None, renewed: false });
    }

    pub fn offer_cut(&mut self, liar: NodeId, to: &[NodeId], cut: Cut) {
        let proposal = Proposal {
            cut,
            places: Places::default(),
            light_places: Default::default(),
            wave_in_micros: 0,
        };
        self.send(liar as usize, to, Message::Cut(Box::new(proposal)));
    }

    /// Answers the requests that liars have been sent since the last call.
    pub fn supply(&mut self, goods: impl Fn(&Want) -> Goods) {
        for (from, to, job, want) in Vec::from_iter(self.wants.try_iter()) {
            if self.watch.dishonest.contains(to) {
                self.send(to as usize, &[from], Message::Supply { job, goods: goods(&want) });
            }
        }
    }

    /// What `peer` answers when `asker` sends it `want`.
    pub fn ask(&mut self, asker: NodeId, peer: NodeId, want: Want) -> Goods {
        let job = Digest::of(b"a script's");
        let goods = |parcel: &Arc<Parcel>| match parcel.message.bare() {
            Message::Supply { job: its, goods } if *its == job => Some(goods.clone()),
            _ => None,
        };
        self.transport.log = Some(Vec::new());
        self.send(asker as usize, &[peer], Message::Want { job, want });
        self.wait(ms(20));
        self.transport.log.take().unwrap().iter().find_map(goods).expect("it answers")
    }

    /// The requests are answered in time, while `lie` is called every millisecond.
    #[track_caller]
    pub fn finish(&mut self, requests: &[RequestId], mut lie: impl FnMut(&mut Self)) {
        let end = self.now() + DELAY_MAX;
        while requests.iter().any(|it| self.clients.answer(*it).is_none()) {
            assert!(self.now() < end, "{}", self.stall("the liars hold an operation up"));
            lie(self);
            self.wait(ms(1));
        }
    }

    /// An update and a scan at `id` finish in time, and the history keeps the promises.
    #[track_caller]
    pub fn judge(&mut self, id: NodeId, lie: impl FnMut(&mut Self)) {
        let requests = [self.update(id as usize), self.scan(id as usize)];
        self.finish(&requests, lie);
        self.check_history().unwrap();
    }
}

pub fn batch_of(entries: &[Published]) -> Batch {
    Batch::new(entries.iter().map(|it| it.signed_entry().entry).collect()).unwrap()
}

/// What a holder of the batch of `entries` answers.
pub fn goods_of(entries: &[Published], want: &Want) -> Goods {
    match want {
        Want::Batch => Goods::Batch(batch_of(entries).entries().to_vec()),
        Want::Entries { .. } => Goods::Entries(entries.to_vec()),
        _ => Goods::Nothing,
    }
}
