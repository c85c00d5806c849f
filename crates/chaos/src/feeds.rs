//! The lies of the feed, told by real processes.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use stillframe_config::GuestConfig;
use stillframe_core::members::Members;
use stillframe_core::message::feed::Down;
use stillframe_core::message::guest::{ToGateway, ToGuest};
use stillframe_core::roster::SigningKey;
use stillframe_core::{NodeId, Roster, Time};
use stillframe_liars::guests::{Connection, FeedCast, FeedChoice, HostileFollower, LyingGateway};
use stillframe_liars::{Plot, Told};
use stillframe_node::{FeedMeddler, Intruder, Meddler};

/// When a process's lies begin. Clones share it.
#[derive(Clone)]
struct Onset {
    load_began: Arc<OnceLock<Instant>>,
    honest_for: Duration,
}

impl Onset {
    fn note_load(&self) {
        self.load_began.get_or_init(Instant::now);
    }

    /// For how long it has lied, once it does.
    fn now(&self) -> Option<Time> {
        self.load_began.get()?.elapsed().checked_sub(self.honest_for)
    }
}

pub(crate) struct FeedPlot {
    /// All voters and followers that tell any lie.
    pub liars: Members,
    cast: FeedCast,
    roster: Arc<Roster>,
    onset: Onset,
}

impl FeedPlot {
    /// The voters of `plot` lie, and so many followers.
    pub fn new(plot: &Plot, choice: &FeedChoice, followers: usize) -> Self {
        let cast = choice.cast(&plot.roster, &plot.liars(), followers, plot.seed);
        let onset = Onset { load_began: Arc::default(), honest_for: plot.honest_for };
        (!plot.waits_for_load).then(|| onset.note_load());
        let liars = plot.liars().iter().chain(cast.liars().iter()).collect();
        Self { liars, cast, roster: plot.roster.clone(), onset }
    }

    pub fn meddler(&self, me: NodeId, told: &Told) -> Option<FeedMeddler> {
        let (lie, roster) = (*self.cast.feeders.get(&me)?, self.roster.clone());
        println!("this feeder lies: {lie:?}");
        let liar = LyingGateway::new(lie, roster.clone());
        Some(Box::new(Lying { liar, roster, onset: self.onset.clone(), told: told.clone() }))
    }

    pub fn run_guest(self, config: GuestConfig, told: Told) -> Result<()> {
        if !self.liars.contains(config.me) {
            return stillframe_node::run_guest(config);
        }
        let (meddler, lie) = (self.meddler(config.me, &told), self.cast.hostile.get(&config.me));
        if let Some(lie) = lie {
            println!("this follower is hostile: {lie:?}");
            let liar = HostileFollower::new(*lie, config.me, config.keys.clone());
            let hostile = Lying { liar, roster: self.roster, onset: self.onset.clone(), told };
            let config = config.clone();
            std::thread::spawn(move || {
                stillframe_node::intrude(&config, hostile).expect("it dials")
            });
        }
        let (onset, signs) = (self.onset, lie.is_some_and(|it| it.signs()));
        stillframe_node::run_guest_with(config, meddler, move |message, _| {
            let is_entry = message.entry().inspect(|_| onset.note_load()).is_some();
            (!is_entry || !signs || onset.now().is_none()).then(Vec::new)
        })
    }
}

struct Lying<L> {
    liar: L,
    roster: Arc<Roster>,
    onset: Onset,
    told: Told,
}

impl Meddler<SigningKey> for Lying<LyingGateway> {
    fn hear(&mut self, key: SigningKey, message: ToGateway) -> Vec<ToGateway> {
        message.entry().inspect(|_| self.onset.note_load());
        let Some((now, guest)) = self.onset.now().zip(self.roster.guest_id(&key)) else {
            return vec![message];
        };
        let heard = self.liar.hear(now, guest, message);
        heard.is_empty().then(|| self.told.add());
        heard
    }

    fn tell(&mut self, key: SigningKey, message: ToGuest) -> Vec<(Duration, ToGuest)> {
        if matches!(&message, ToGuest::Feed(Down::Cells { cells, .. }) if !cells.is_empty()) {
            self.onset.note_load();
        }
        let truth = vec![(Duration::ZERO, message.clone())];
        let Some((now, guest)) = self.onset.now().zip(self.roster.guest_id(&key)) else {
            return truth;
        };
        let told = self.liar.tell(now, guest, message);
        (told != truth).then(|| self.told.add());
        told
    }
}

impl Intruder for Lying<HostileFollower> {
    fn turn(&mut self) -> Vec<(Connection, ToGateway)> {
        let sent = self.onset.now().into_iter().flat_map(|now| self.liar.turn(now, &self.roster));
        sent.inspect(|_| self.told.add()).map(|(to, it)| (to, ToGateway::Feed(it))).collect()
    }

    fn hear(&mut self, connection: Connection, message: Option<ToGuest>) {
        self.liar.hear(connection, message);
    }

    fn reads(&self) -> bool {
        self.liar.reads()
    }
}
