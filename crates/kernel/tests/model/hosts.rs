//! Four voters' kernels under a roster with one light site, for the checks of a guest's rules.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use stillframe_kernel::crypto::{SecretKeys, Statement};
use stillframe_kernel::lattice::{
    Ballot, Certificate, Cut, Part, Published, Seal, ViewTree, Warrant,
};
use stillframe_kernel::members::Members;
use stillframe_kernel::roster::{GuestEdit, Limits};
use stillframe_kernel::{
    Effect, Filled, GuestKernel, Held, Kernel, LastVote, NodeId, Nonce, Quorate, Roster, Snapshot,
    Storage, Subject, Taken, Time,
};

use crate::world::{self, LIAR, NOW};

pub const LIGHT: NodeId = 4;

pub static KEYS: LazyLock<SecretKeys> = LazyLock::new(|| SecretKeys::stand_in(LIGHT, 0));

pub static ROSTER: LazyLock<Arc<Roster>> = LazyLock::new(|| {
    let admit = GuestEdit::Admit(vec![(&KEYS.public()).into()], Some(Limits::default()));
    Roster::stand_in_with(4, 1, vec![admit]).0.into()
});

pub fn own_slot() -> Members {
    Members::from_iter([LIGHT])
}

pub fn start_guest(life: u8) -> GuestKernel {
    GuestKernel::new(ROSTER.clone(), LIGHT, KEYS.clone(), Nonce([life; 12]))
}

pub fn certificate(roster: &Roster, ballot: Ballot, voters: &[NodeId]) -> Certificate {
    Certificate {
        ballot,
        votes: world::sum(roster, Statement::Vote(&ballot).topic(roster), voters),
    }
}

/// What a correct gateway sends of `view`.
pub fn excerpt(
    view: &Snapshot,
    chosen: Option<Members>,
) -> (BTreeMap<NodeId, Arc<Held>>, Option<Part>) {
    let item = |(slot, seq, value): (_, _, Option<&bytes::Bytes>)| {
        Some((slot, Held::new(Published { slot, seq, signature: [0; 64], value: value?.clone() })?))
    };
    let part = chosen.map(|slots| Part { path: ViewTree::new(&view.view).path(&slots), slots });
    (view.slots().flat_map(item).collect(), part)
}

pub fn show(
    guest: &mut GuestKernel,
    now: Time,
    view: &Snapshot,
    chosen: Option<Members>,
) -> Option<Taken> {
    let (certified, (items, part)) =
        (guest.check_certificate(now, &view.certificate)?, excerpt(view, chosen));
    guest.take_view(&certified, &items, part)
}

pub struct Hosts {
    pub kernels: Vec<Kernel>,
    /// Every view that they have certified since they all caught up.
    pub chain: Vec<Arc<Snapshot>>,
}

pub fn sync(kernel: &mut Kernel) {
    kernel.advance_recovery();
    while let Some(effect) = kernel.poll_effect() {
        if let Effect::Write(write) = effect {
            kernel.handle_synced(write.number);
        }
    }
}

impl Hosts {
    pub fn new() -> Self {
        let start = |slot| {
            let storage =
                Storage { records: vec![Kernel::first_record()], checkpoint_after_bytes: 1 << 40 };
            Kernel::new(
                ROSTER.clone(),
                slot,
                world::keys(slot, 0).clone(),
                storage,
                Nonce::default(),
            )
        };
        let mut hosts = Self { kernels: (0..4).map(start).collect(), chain: Vec::new() };
        hosts.kernels.iter_mut().for_each(sync);
        for (to, from) in (0..4).flat_map(|to| (0..4).map(move |from| (to, from))) {
            let answer = hosts.kernels[from as usize].answer(to, Nonce::default()).unwrap();
            hosts.kernels[to as usize].handle_answer(from, answer);
        }
        hosts.kernels.iter_mut().for_each(|kernel| _ = kernel.muster());
        hosts.kernels.iter_mut().for_each(sync);
        hosts.after_round(None, LIAR).expect("the founders have mustered")
    }

    pub fn top(&self) -> &Arc<Snapshot> {
        self.kernels[0].snapshot()
    }

    /// `None` unless all but `absent` vouch for `entry` and vote.
    pub fn after_round(&self, entry: Option<&Arc<Held>>, absent: NodeId) -> Option<Self> {
        let mut kernels = Vec::from_iter(self.kernels.iter().map(Kernel::fork));
        let voters = Vec::from_iter((0..4).filter(|id| *id != absent));
        let filled = Arc::new(Filled::new(entry.cloned().into_iter().collect())?);
        let cut = Cut {
            round: kernels[0].round(),
            batch: filled.batch().id(),
            root: None,
            renewed: false,
        };
        let vouchers = world::sum(&ROSTER, Subject::Cut(cut).topic(&ROSTER), &voters);
        let seal = Quorate::check(&ROSTER, &Seal { warrant: Warrant::Cut(cut), vouchers })?;
        let mut ballot = None;
        for id in &voters {
            let kernel = &mut kernels[*id as usize];
            kernel.vouch(&cut, &filled).ok()?;
            kernel.join(seal.fill(&ROSTER, filled.clone())?);
            ballot = Some(kernel.vote().ok()?);
            sync(kernel);
        }
        let certificate = certificate(&ROSTER, ballot?, &voters);
        let contents = kernels[voters[0] as usize].contents_of(&certificate.ballot)?;
        for kernel in &mut kernels {
            let certified = kernel.check_certificate(NOW, &certificate)?;
            kernel.adopt(NOW, &certified, &contents);
            sync(kernel);
        }
        let chain = [&self.chain[..], &[kernels[0].snapshot().clone()]].concat();
        Some(Self { kernels, chain })
    }

    /// Gives `guest` the voter's answer to its open poll. The liar says that it has never voted.
    pub fn answer(&self, voter: NodeId, guest: &mut GuestKernel) {
        let (witness, nonce) = (self.kernels[voter as usize].witness(), guest.poll().unwrap());
        let lie = (Default::default(), vec![witness.forge_tag(LIGHT, nonce, LastVote::default())]);
        let (voted, tags) =
            if voter == LIAR { lie } else { witness.answer(&[(LIGHT, nonce)]).unwrap() };
        assert_eq!(guest.take_tags(voted, &[voter], &tags), [voter]);
    }
}
