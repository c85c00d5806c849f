//! A real kernel with a disk.

use stillframe_kernel::crypto::{Digest, hash_of};
use stillframe_kernel::lattice::{Ballot, Height, View};
use stillframe_kernel::{Answer, Effect, Entrance, Kernel, NodeId, Nonce, Subject, Write};

use crate::world::{self, LIAR};

/// A promise that was broken.
pub type Violation = &'static str;

pub fn ensure(holds: bool, violation: Violation) -> Result<(), Violation> {
    holds.then_some(()).ok_or(violation)
}

/// The number of a roster, and the records that were stored under it.
#[derive(Clone, Default)]
pub struct Disk(pub u32, pub Vec<Vec<u8>>);

pub struct Member {
    pub slot: NodeId,
    pub kernel: Kernel,
    pub disk: Disk,
    pub unsynced: Vec<Write>,
    /// The last vote that has left this process.
    pub last_vote: Option<Ballot>,
    pub has_heard: bool,
    life: u8,
}

impl Clone for Member {
    fn clone(&self) -> Self {
        let (disk, unsynced) = (self.disk.clone(), self.unsynced.clone());
        Self { kernel: self.kernel.fork(), disk, unsynced, ..*self }
    }
}

impl Member {
    /// Its key was made for the roster with that number.
    pub fn born(number: u32, slot: NodeId) -> Self {
        Self::start(slot, Disk(number, vec![Kernel::first_record()]), 0)
    }

    fn start(slot: NodeId, disk: Disk, life: u8) -> Self {
        let mut kernel = world::start(disk.0, slot, disk.1.clone(), life);
        kernel.advance_recovery();
        Self { slot, kernel, disk, unsynced: Vec::new(), last_vote: None, has_heard: false, life }
    }

    pub fn restart_on(&self, disk: Disk) -> Self {
        let mut next = Self::start(self.slot, disk, self.life + 1);
        self.kernel.is_wary().then(|| next.kernel.grow_wary());
        next
    }

    pub fn number(&self) -> u32 {
        self.kernel.witness().roster().number()
    }

    /// The disk, if that many of the unsynced writes reach it.
    pub fn disk_with(&self, writes: usize) -> Disk {
        let mut disk = self.disk.clone();
        for write in &self.unsynced[..writes] {
            if write.checkpoint {
                disk = Disk(self.number(), Vec::new());
            }
            disk.1.push(write.record.clone());
        }
        disk
    }

    pub fn sync(&mut self) {
        self.disk = self.disk_with(self.unsynced.len());
        if let Some(last) = std::mem::take(&mut self.unsynced).pop() {
            self.kernel.handle_synced(last.number);
        }
    }

    /// Returns the shares that have left.
    pub fn take_effects(&mut self) -> Result<Vec<Subject>, Violation> {
        let mut shares = Vec::new();
        while let Some(effect) = self.kernel.poll_effect() {
            match effect {
                Effect::Write(write) => self.unsynced.push(write),
                Effect::Share(share) => {
                    if let Subject::Ballot(ballot) = share.subject {
                        self.last_vote = Some(ballot);
                    }
                    shares.push(share.subject);
                }
                // An update's value, or its claims, are its number.
                Effect::Updated { request, snapshot, .. } => {
                    let shown = world::parts(Digest::of(snapshot.claims(self.slot).1));
                    let is_shown = shown.into_iter().any(|it| u64::from(it) >= request);
                    ensure(is_shown, "P1: an update was acknowledged by a view without it")?;
                }
                Effect::Advanced { snapshot, .. } => {
                    let is_whole = snapshot.view.hash() == snapshot.certificate.ballot.view
                        && snapshot.values == *world::contents(&snapshot.view).values();
                    ensure(is_whole, "P3: a snapshot has values that were not certified")?;
                }
                Effect::Halt(_) | Effect::Displaced { .. } | Effect::Overtaken { .. } => {
                    return Err("P5: a correct member took itself for a twin");
                }
            }
        }
        let named = self.kernel.witness().stated().filter(|it| it.view.is_some());
        let has_left = named.is_none() || named == self.last_vote.map(Into::into);
        ensure(has_left, "R18: an answer names a vote that has not left this process")?;
        let is_accused = self.kernel.served_past_end().is_some();
        ensure(!is_accused, "H12: a member says that it served past its roster's end")?;
        Ok(shares)
    }

    /// Without `disks`, two members that differ only in what a restart would leave count as one.
    /// It does not say which slot is the member's.
    pub fn fingerprint(&self, disks: bool) -> Digest {
        let read = |writes| {
            let Disk(number, records) = self.disk_with(writes);
            world::start(number, self.slot, records, 0).fingerprint(true)
        };
        let stored = Vec::from_iter((0..=self.unsynced.len()).filter(|_| disks).map(read));
        hash_of("member", &(self.kernel.fingerprint(disks), stored, self.last_vote, self.life))
    }

    /// What it tells a scan.
    pub fn stated(&self) -> Option<Height> {
        Some(self.kernel.witness().answer(&[])?.0.height)
    }

    pub fn adopt(&mut self, ballot: Ballot, view: &View) {
        // A certificate that names the member could only make it distrust an old disk.
        let certified =
            self.kernel.check_certificate(world::NOW, &world::certificate(ballot, self.slot));
        certified.inspect(|it| _ = self.kernel.adopt(world::NOW, it, &world::contents(view)));
    }

    /// `None` is the liar, which says that it has never voted. An answer that is only for a muster
    /// is kept from counting under R11, which leaves far fewer states.
    pub fn hear(&mut self, other: Option<&Self>, counts: bool) {
        let (nonce, voted) = (self.nonce(), Height::default());
        let lie =
            Answer { nonce, voted, counts, is_wary: false, base: voted, seals: Vec::new(), tag: 0 };
        let (from, kernel, answer) = match other {
            Some(other) => (other.slot, &other.kernel, other.kernel.answer(self.slot, nonce)),
            None => (LIAR, world::liar(self.number()), Some(lie)),
        };
        let Some(mut answer) = answer else { return };
        if other.is_none() || !counts {
            answer = kernel.witness().forge_answer(self.slot, Answer { counts, ..answer });
        }
        self.has_heard |= counts;
        self.kernel.handle_answer(from, answer);
    }

    /// As in a node, one that the kernel says it has is not asked for.
    pub fn take_shard_from(&mut self, other: &Self) {
        let Some((coding, held)) = self.kernel.wanted_shards() else { return };
        if let Some(shard) = other.kernel.shard(&coding).filter(|it| !held.contains(&it.index)) {
            self.kernel.handle_shard(shard.clone());
        }
    }

    pub fn enter(&mut self, entrance: &Entrance) {
        self.disk = self.disk_with(self.unsynced.len());
        (self.unsynced, self.last_vote) = (Vec::new(), None);
        self.kernel = self.kernel.succeed(world::roster(1).clone(), entrance, self.nonce());
    }

    pub fn nonce(&self) -> Nonce {
        Nonce([self.life; 12])
    }
}
