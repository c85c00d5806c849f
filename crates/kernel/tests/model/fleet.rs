//! One real voter among many light slots. The other voters agree to everything.

use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use stillframe_kernel::crypto::{Digest, MultiSignature, SecretKeys, Statement};
use stillframe_kernel::lattice::{Body, Certificate, Cut, Published, Seal, Warrant, seq_of};
use stillframe_kernel::roster::{Edit, GuestEdit, GuestKeys, Limits};
use stillframe_kernel::{
    Effect, Filled, Held, Kernel, NodeId, Nonce, Quorate, Roster, Storage, Subject, Time,
};

pub const VOTERS: usize = 31;

pub struct Fleet {
    pub roster: Arc<Roster>,
    pub keys: Vec<SecretKeys>,
    /// That of slot 0.
    pub kernel: Kernel,
    /// What its store holds, and the bytes of all records so far.
    pub records: Vec<Vec<u8>>,
    pub stored_bytes: usize,
}

/// About 128 bytes of a home battery's telemetry.
pub fn reading(rng: &mut Rng) -> Bytes {
    let [soc, free, load, solar, volts] = [100.0, 13.5, 9.0, 7.0, 20.0].map(|it| rng.f64() * it);
    let text = format!(
        "{{\"time\":18{:08},\"soc_percent\":{soc:.1},\"free_kwh\":{free:.3},\"load_kw\":{load:.3},\
         \"solar_kw\":{solar:.3},\"grid_volts\":{:.1},\"mode\":\"auto\"}}",
        rng.u32(..100_000),
        220.0 + volts
    );
    text.into()
}

impl Fleet {
    pub fn new(slots: usize, version: u16, checkpoint_after_bytes: u64) -> Self {
        let light = |slot: usize| {
            let key = Digest::plain(&slot.to_le_bytes()).0;
            GuestKeys { signing: key, exchange: key }
        };
        let admit = GuestEdit::Admit((VOTERS..slots).map(light).collect(), Some(Limits::default()));
        let (roster, keys) = Roster::stand_in_with(VOTERS, 1, vec![admit]);
        let operator = SecretKeys::from_seed(&[0; 32]);
        let roster = Arc::new(roster.founded(vec![Edit::Version(version)], &operator).unwrap());
        let start = |slot: usize| {
            let storage = Storage { records: vec![Kernel::first_record()], checkpoint_after_bytes };
            Kernel::new(
                roster.clone(),
                slot as NodeId,
                keys[slot].clone(),
                storage,
                Nonce::default(),
            )
        };
        let mut kernel = start(0);
        for slot in 0..VOTERS {
            kernel.handle_answer(slot as NodeId, start(slot).answer(0, Nonce::default()).unwrap());
        }
        kernel.muster();
        let mut fleet = Self { roster, keys, kernel, records: Vec::new(), stored_bytes: 0 };
        fleet.sync();
        fleet
    }

    /// Gives each light slot a value, and a take if the roster has those.
    pub fn fill(&mut self, rng: &mut Rng) {
        let lights = Vec::from_iter((VOTERS..self.roster.slots()).map(|slot| slot as NodeId));
        for slots in lights.chunks(1000) {
            if self.roster.has_takes() {
                let life = |slot: NodeId| Body::take(Digest::plain(&slot.to_le_bytes()));
                self.certify(&self.sign(slots.iter().map(|slot| (*slot, life(*slot)))));
            }
            self.certify(&self.sign(slots.iter().map(|slot| (*slot, reading(rng)))));
        }
    }

    /// A batch for the current round. Its slots must rise.
    pub fn sign(&self, bodies: impl Iterator<Item = (NodeId, Bytes)>) -> Arc<Filled> {
        let signer = |slot| self.keys[0].signing_for(slot);
        let entry = |(slot, body): (NodeId, Bytes)| {
            let seq = seq_of(self.kernel.round()) + u64::from(Body::fits_take(&body));
            Held::new(Published::sign(&self.roster, &signer(slot), slot, seq, body)).unwrap()
        };
        Arc::new(Filled::new(bodies.map(entry).collect()).unwrap())
    }

    /// Has `filled` coded, cut and sealed.
    pub fn seal(&mut self, filled: &Arc<Filled>) {
        let (round, root) = (self.kernel.round(), self.kernel.code(filled));
        let cut = Cut { round, batch: filled.batch().id(), root, renewed: false };
        self.kernel.vouch(&cut, filled).unwrap();
        let vouchers = self.signed_by_all(Subject::Cut(cut).topic(&self.roster));
        let seal = Quorate::check(&self.roster, &Seal { warrant: Warrant::Cut(cut), vouchers });
        assert!(self.kernel.join(seal.unwrap().fill(&self.roster, filled.clone()).unwrap()));
    }

    /// Runs one round, in which `filled` is sealed.
    pub fn certify(&mut self, filled: &Arc<Filled>) {
        self.seal(filled);
        let ballot = self.kernel.vote().unwrap();
        self.sync();
        let votes = self.signed_by_all(Statement::Vote(&ballot).topic(&self.roster));
        let certified = self.kernel.check_certificate(Time::ZERO, &Certificate { ballot, votes });
        let contents = self.kernel.contents_of(&ballot).unwrap();
        assert!(self.kernel.adopt(Time::ZERO, &certified.unwrap(), &contents));
        self.sync();
    }

    fn signed_by_all(&self, topic: Digest) -> MultiSignature {
        let shares = Vec::from_iter((0..).zip(&self.keys).map(|(id, it)| it.share(id, topic)));
        self.roster.add_up(shares.iter())
    }

    fn sync(&mut self) {
        while let Some(effect) = self.kernel.poll_effect() {
            let Effect::Write(write) = effect else { continue };
            if write.checkpoint {
                self.records.clear();
            }
            self.stored_bytes += write.record.len();
            self.records.push(write.record);
            self.kernel.handle_synced(write.number);
        }
    }
}
