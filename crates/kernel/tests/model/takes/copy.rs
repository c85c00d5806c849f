//! One process with the light site's key: a real kernel, and a client that claims one bit and saves values.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use stillframe_kernel::crypto::{Digest, hash_of};
use stillframe_kernel::lattice::{
    Ballot, Body, Certificate, Published, Round, Seq, View, is_take_cell,
};
use stillframe_kernel::roster::pools::Terms;
use stillframe_kernel::roster::{Edit, number_at};
use stillframe_kernel::{
    Effect, GuestKernel, Held, Kernel, NodeId, Nonce, Roster, SlotNote, Snapshot, Storage,
};

use crate::hosts::{self, KEYS, LIGHT, ROSTER};
use crate::world::{self, LIAR, NOW};

const QUORUM: [NodeId; 3] = [0, 1, LIAR];

/// Rosters 1 to 5 have these wire versions.
const VERSIONS: [u16; 5] = [8, 9, 9, 8, 9];

/// Each with the kernels that make a quorum's tags.
static ROSTERS: LazyLock<Vec<(Arc<Roster>, [Kernel; 3])>> = LazyLock::new(|| {
    let mut roster = ROSTER.clone();
    let mut pool = Some(Terms::new("line", 1000, 600).into());
    Vec::from_iter(VERSIONS.map(|version| {
        let edits = pool.take().into_iter().chain([Edit::Version(version)]);
        roster = world::changed(&roster, edits.collect());
        let voters = QUORUM.map(|id| {
            let storage = Storage { records: Vec::new(), checkpoint_after_bytes: 1 << 40 };
            Kernel::new(roster.clone(), id, world::keys(id, 0).clone(), storage, Nonce::default())
        });
        (roster.clone(), voters)
    }))
});

pub fn roster(number: u32) -> &'static Arc<Roster> {
    &ROSTERS[number as usize - 1].0
}

/// A certified view, in which only the light site writes.
#[derive(Clone)]
pub struct Certified {
    pub round: Round,
    pub view: View,
    items: BTreeMap<NodeId, Arc<Held>>,
}

impl Certified {
    pub fn first(number: u32) -> Self {
        let (round, view) = (roster(number).first_round() + 1, View::empty(ROSTER.slots()));
        Self { round, view, items: BTreeMap::new() }
    }

    pub fn number(&self) -> u32 {
        number_at(self.round)
    }

    pub fn join(&mut self, held: &Held) {
        let slot = held.entry().cell();
        if self.view.join(held.entry()) {
            let item = match self.view.holds(held.entry()) {
                true => Held::new(Published { slot, ..held.published() }).unwrap(),
                false => Held::void(slot, self.view.version(slot).seq),
            };
            self.items.insert(slot, item);
        }
    }

    /// The first view of the next roster.
    pub fn handed_over(&self) -> Self {
        let mut next = Self::first(self.number() + 1);
        let lasting = self.items.iter().filter(|(cell, _)| !is_take_cell(**cell));
        lasting.for_each(|(_, held)| next.join(held));
        next
    }

    fn certificate(&self) -> Certificate {
        let roster = roster(self.number());
        let ballot = Ballot::new(self.round, self.view.hash(), self.view.weight(), None);
        hosts::certificate(roster, ballot.under(roster), &QUORUM)
    }

    pub fn claims(&self) -> u8 {
        claims_in(&self.snapshot())
    }

    /// It has no true certificate.
    pub fn snapshot(&self) -> Snapshot {
        static ANY: LazyLock<Certificate> = LazyLock::new(|| Certificate::genesis(&ROSTER));
        let certificate = ANY.clone();
        let values = self.view.values(|it| Some(self.items[&it.slot].value().clone())).unwrap();
        Snapshot { certificate, view: self.view.clone(), values, part: None }
    }
}

/// The bits that the site's claims have.
fn claims_in(snapshot: &Snapshot) -> u8 {
    Body::of(snapshot.claims(LIGHT).1).claims.first().copied().unwrap_or(0)
}

pub struct Copy {
    pub kernel: GuestKernel,
    bit: u8,
    /// How many more values it saves. The first waits from the start, and any other from its grant on.
    pub values_left: u8,
    last_request: u64,
    /// The request that waits for its claims.
    claiming: Option<u64>,
    /// A hash of all that it has signed. The kernel's fingerprint has too little of each digest.
    signed: Digest,
    /// A write has been acknowledged, so it has built its claims.
    pub has_read: bool,
    pub is_granted: bool,
    pub has_stopped: bool,
    /// The seqs of the values that have been acknowledged, and how often waiting ones were dropped.
    pub saved: Vec<Seq>,
    pub overtaken: u8,
}

impl Clone for Copy {
    fn clone(&self) -> Self {
        Self { kernel: self.kernel.fork(), saved: self.saved.clone(), ..*self }
    }
}

impl Copy {
    /// It first saves a barrier, as a desk does, to read its claims from the view that acknowledges that.
    pub fn start(life: u8, number: u32, values: u8, note: Option<SlotNote>) -> Self {
        let nonce = Nonce([life; 12]);
        let mut kernel = GuestKernel::new(roster(number).clone(), LIGHT, KEYS.clone(), nonce);
        kernel.set_note(note, NOW);
        let mut copy = Self {
            kernel,
            bit: 1 << life,
            values_left: values,
            last_request: 0,
            claiming: None,
            signed: Digest::default(),
            has_read: false,
            is_granted: false,
            has_stopped: false,
            saved: Vec::new(),
            overtaken: 0,
        };
        copy.claiming = Some(copy.update(Body::barrier()));
        copy.save_value();
        copy
    }

    pub fn bit(&self) -> u8 {
        self.bit
    }

    fn update(&mut self, body: bytes::Bytes) -> u64 {
        self.last_request += 1;
        self.kernel.handle_update(self.last_request, body, None);
        self.last_request
    }

    pub fn save_value(&mut self) {
        if let Some(left) = self.values_left.checked_sub(1) {
            self.values_left = left;
            self.update(vec![self.bit, left].into());
        }
    }

    /// A gateway shows it the view. It is fresh if the copy has no floor yet, or G7 asks for a poll.
    pub fn show(&mut self, shown: &Certified) {
        let (roster, voters) = &ROSTERS[shown.number() as usize - 1];
        let (certificate, kernel) = (shown.certificate(), &mut self.kernel);
        kernel.enter(roster.clone(), &certificate, Nonce([!self.bit; 12]));
        if kernel.floor().is_none() || kernel.awaits_poll() {
            let (nonce, voted) = (kernel.begin_poll(NOW, &mut world::rng()), certificate.height());
            for (id, voter) in QUORUM.into_iter().zip(voters) {
                kernel.take_tags(voted, &[id], &[voter.witness().forge_tag(LIGHT, nonce, voted)]);
            }
        }
        let certified = kernel.check_certificate(NOW, &certificate).unwrap();
        kernel.take_view(&certified, &shown.items, None).expect("the view is true");
        while let Some(effect) = self.kernel.poll_effect() {
            match effect {
                Effect::Updated { request, snapshot, .. } if self.claiming == Some(request) => {
                    self.go_on_claiming(&snapshot)
                }
                Effect::Updated { seq, .. } => self.saved.push(seq),
                Effect::Overtaken { .. } => self.overtaken += 1,
                Effect::Halt(_) | Effect::Displaced { .. } => self.has_stopped = true,
                _ => {}
            }
        }
    }

    pub fn sign(&mut self) -> Option<Arc<Held>> {
        let held = (!self.has_stopped).then(|| self.kernel.sign_update(NOW))??;
        self.signed = hash_of("signed", &(self.signed, held.entry()));
        Some(held)
    }

    fn go_on_claiming(&mut self, acknowledged: &Snapshot) {
        let (number, shown) = (number_at(acknowledged.round()), claims_in(acknowledged));
        (self.has_read, self.is_granted) = (true, shown & self.bit != 0);
        self.claiming = (!self.is_granted)
            .then(|| self.update(Body::setting_claims(number, &[shown | self.bit])));
        if self.is_granted {
            self.save_value();
        }
    }

    pub fn fingerprint(&self) -> Digest {
        let Self { bit, values_left, claiming, is_granted, has_stopped, .. } = *self;
        let client = (bit, values_left, claiming, is_granted, has_stopped);
        // Views of two runs can have one height.
        let view = self.kernel.highest().map(|it| it.view.hash());
        match has_stopped {
            true => hash_of("copy", &(bit, is_granted)),
            false => hash_of("copy", &(self.kernel.fingerprint(), view, self.signed, client)),
        }
    }
}
