//! Invariants that are checked on every message and output, beyond what clients can see.

mod chain;
mod entries;
mod shares;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use stillframe_core::crypto::Digest;
use stillframe_core::io::{Halt, Standing};
use stillframe_core::lattice::{
    Ballot, Body, Certificate, Entry, Height, Published, View, cells_of, is_take_cell, slot_of,
};
use stillframe_core::members::Members;
use stillframe_core::roster::Limits;
use stillframe_core::roster::number_at;
use stillframe_core::{Message, NodeId, Roster, Snapshot, Time, VALUE_BYTES_MAX};

use self::chain::Chain;
use self::entries::Entries;
use self::shares::Shares;
use crate::process::{Parcel, Pid, Process};
use crate::wire;

#[derive(Clone, thiserror::Error)]
#[error("{kind} at {at:.6?}: {detail}")]
pub struct Violation {
    /// A word for the broken invariant.
    pub kind: &'static str,
    pub at: Time,
    pub detail: String,
}

/// Keeps the lines of a report apart when a test prints it.
impl std::fmt::Debug for Violation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Display::fmt(self, f)
    }
}

pub struct Watch {
    /// Liars and twins. Nothing is expected of them.
    pub dishonest: Members,
    /// The same among light sites, which do not count among the f.
    pub(crate) dishonest_guests: Members,
    /// A ballot with a vote that a restored disk forgot. A node may hold its view, but no client may get it (R17).
    pub forgotten: Option<Ballot>,
    /// The last view that each member gave to its clients' watches.
    pub shown: BTreeMap<NodeId, Arc<Snapshot>>,
    pub(crate) now: Time,
    /// That of the node whose output is being checked.
    pub(crate) roster: Arc<Roster>,
    enabled: bool,
    /// A router may hold a share until it has found a way, and so send it after later ones.
    pub(crate) has_routers: bool,
    violation: Option<Violation>,
    certified: Chain,
    shares: Shares,
    entries: Entries,
    /// Entries of honest slots that have been found to be their owners'.
    owned: BTreeSet<Entry>,
    /// Every certified view that a node has given out, by its roster's number and its weight.
    views: BTreeMap<(u32, u128), View>,
    /// Values that are known to match their digests.
    values: BTreeMap<Digest, Bytes>,
    /// For each life of each process, the last view that it held.
    held: BTreeMap<(Pid, u32), Height>,
    /// Snapshots that have been checked. Holding them keeps their addresses unique.
    last_snapshots: BTreeMap<NodeId, Arc<Snapshot>>,
    /// Those who have been shown to an operator as equivocators, or shunned.
    pub caught: BTreeSet<NodeId>,
    /// How many scans have returned a view ahead of its certificate (R18).
    pub confirmed_scans: usize,
    /// The highest of those views, at an honest voter.
    pub(crate) highest_confirmed: Height,
}

impl Watch {
    pub(crate) fn new(roster: Arc<Roster>, enabled: bool) -> Self {
        Self {
            dishonest: Members::default(),
            dishonest_guests: Members::default(),
            forgotten: None,
            shown: BTreeMap::new(),
            now: Time::ZERO,
            roster,
            enabled,
            has_routers: false,
            violation: None,
            certified: Chain::default(),
            shares: Shares::default(),
            owned: BTreeSet::new(),
            entries: Entries::default(),
            views: BTreeMap::new(),
            values: BTreeMap::new(),
            held: BTreeMap::new(),
            last_snapshots: BTreeMap::new(),
            caught: BTreeSet::new(),
            confirmed_scans: 0,
            highest_confirmed: Height::default(),
        }
    }

    /// The first violation, if there has been one.
    pub fn verdict(&self) -> Result<(), Violation> {
        self.violation.clone().map_or(Ok(()), Err)
    }

    /// The highest certificate that any member has formed.
    pub fn height(&self) -> Height {
        self.certified.top()
    }

    pub(crate) fn is_honest(&self, id: NodeId) -> bool {
        !self.dishonest.contains(id) && !self.dishonest_guests.contains(id)
    }

    /// A light site has signed this entry under `roster`.
    pub(crate) fn signed(&mut self, roster: &Roster, entry: &Published) {
        let Published { slot, seq, signature, ref value } = *entry;
        if self.entries.is_rival(roster, wire::Carried { slot, seq, signature, value: Some(value) })
        {
            self.report(slot, "equivocation", format!("signed seq {seq} twice"));
        }
    }

    /// A guest has given out this certificate. Returns its view, if an honest voter has held that.
    pub(crate) fn certified_view(
        &mut self,
        roster: &Arc<Roster>,
        it: &Certificate,
    ) -> Option<&View> {
        self.roster = roster.clone();
        self.certificate(it);
        self.views.get(&(number_at(it.ballot.round), it.ballot.weight))
    }

    /// Blames node `id`, unless it is dishonest.
    pub(crate) fn report(&mut self, id: NodeId, kind: &'static str, detail: String) {
        if self.is_honest(id) {
            self.fail(kind, format!("node {id}: {detail}"));
        }
    }

    pub(crate) fn fail(&mut self, kind: &'static str, detail: String) {
        self.violation.get_or_insert(Violation { kind, at: self.now, detail });
    }

    pub(crate) fn updated(&mut self, id: NodeId, value: Digest) {
        self.entries.note_update(id, value);
    }

    /// Whether a client has handed the entry's owner its value.
    pub(crate) fn is_owners(&self, entry: &Entry) -> bool {
        self.entries.is_an_update(entry)
    }

    /// The last snapshot that an honest member gave out.
    pub fn snapshot(&self, id: NodeId) -> Option<&Arc<Snapshot>> {
        self.last_snapshots.get(&id)
    }

    pub(crate) fn sent(
        &mut self,
        sender: &Process,
        to: &[NodeId],
        parcel: &Parcel,
        encoded: &[u8],
    ) {
        let (id, Parcel { kind, bytes, message, .. }) = (sender.id, parcel);
        if *bytes > Message::bytes_max(&self.roster) {
            self.report(id, "oversized", format!("sent a {kind} of {bytes} bytes"));
        }
        if to.iter().any(|to| *to == id || !self.roster.peers().contains(*to)) {
            self.report(id, "recipient", format!("sent a {kind} to {to:?}"));
        }
        if !self.enabled {
            return;
        }
        if Message::decode(encoded).ok().as_ref() != Some(message) {
            self.report(id, "encoding", format!("a {kind} does not survive the wire"));
        }
        wire::certificate(message)
            .into_iter()
            .for_each(|certificate| self.certificate(certificate));
        // A hidden voter that is away may send its entry only through a relay.
        let relayed = wire::relayed(message).map(|(_, message)| message);
        for entry in wire::carried(relayed.as_ref().unwrap_or(message)) {
            if self.entries.is_rival(&self.roster, entry) {
                self.report(entry.slot, "equivocation", format!("signed seq {} twice", entry.seq));
            }
        }
        self.given_out(sender, message);
        if let Some(share) = wire::share(message).filter(|share| share.voter == id) {
            self.share(sender, share.subject);
        }
    }

    fn certificate(&mut self, certificate: &Certificate) {
        // A roster's empty view has no votes, and is no part of the chain.
        if !certificate.votes.signers.is_empty()
            && self.forgotten != Some(certificate.ballot)
            && !self.certified.holds(&certificate.ballot)
            && certificate.is_valid(&self.roster)
            && let Err(both) = self.certified.add(&self.roster, &certificate.ballot)
        {
            self.fail("fork", format!("{both} are certified"));
        }
    }

    pub(crate) fn advanced(&mut self, life: (Pid, u32), id: NodeId, snapshot: &Arc<Snapshot>) {
        if self.forgotten != Some(snapshot.certificate.ballot) {
            self.answered(id, snapshot);
        }
        let height = snapshot.certificate.height();
        if let Some(before) = self.held.insert(life, height).filter(|before| *before > height) {
            self.report(id, "regress", format!("went back from {before:?} to {height:?}"));
        }
    }

    /// A snapshot is whole, certified, and comparable with all others.
    pub(crate) fn answered(&mut self, id: NodeId, snapshot: &Arc<Snapshot>) {
        if !self.enabled || self.dishonest.contains(id) {
            return;
        }
        let last = self.last_snapshots.insert(id, snapshot.clone());
        if last.is_some_and(|last| Arc::ptr_eq(&last, snapshot)) {
            return;
        }
        self.check(id, snapshot, snapshot.certificate.is_valid(&self.roster));
    }

    /// R18: a scan's view may lack a certificate, if the votes for one have been signed and synced.
    pub(crate) fn scanned(&mut self, scanner: &Process, snapshot: &Arc<Snapshot>) {
        let id = scanner.id;
        if !snapshot.is_confirmed_only() {
            return self.answered(id, snapshot);
        }
        self.confirmed_scans += 1;
        if self.enabled && !self.dishonest.contains(id) {
            self.highest_confirmed = self.highest_confirmed.max(snapshot.height());
            self.check(id, snapshot, self.has_synced_quorum(scanner, snapshot.certificate.ballot));
        }
    }

    /// F1: the same for a guest that is fed.
    pub(crate) fn confirmed_at_guest(
        &mut self,
        roster: &Arc<Roster>,
        id: NodeId,
        snapshot: &Snapshot,
        processes: &[Process],
    ) {
        self.roster = roster.clone();
        let ballot = snapshot.certificate.ballot;
        // A member that is a quorum by itself sends its vote to no one, and may have voted again since.
        let is_alone = roster.quorum() == 1
            && ballot.successor.is_none()
            && processes.iter().any(|it| it.disk.voted() >= Some(ballot.height()));
        let has_quorum = is_alone || self.has_sent_quorum(ballot);
        self.enabled.then(|| self.check(id, snapshot, has_quorum));
    }

    fn check(&mut self, id: NodeId, snapshot: &Snapshot, has_quorum: bool) {
        let Snapshot { certificate, view, values, .. } = snapshot;
        let ballot = certificate.ballot;
        let is_its_view = match snapshot.part {
            Some(_) => snapshot.tree().is_some(),
            None => (ballot.view, ballot.weight) == (view.hash(), view.weight()),
        };
        if !has_quorum
            || !is_its_view
            || values.iter().count() != self.roster.slots() + view.annexes().count()
        {
            return self.report(id, "uncertified", format!("gave out {view:?} as {ballot:?}"));
        }
        self.certificate(certificate);
        let number = number_at(ballot.round);
        for entry in view.entries() {
            let value = snapshot.body(entry.slot);
            // A void has no body, whichever cell it is in.
            if !entry.is_void()
                && (entry.slot == slot_of(entry.slot)) != Body::of(value).value.is_some()
            {
                return self.fail("annex", format!("{entry:?} is certified in the wrong cell"));
            }
            if is_take_cell(entry.slot) {
                let is_take = entry.is_void() || entry.is_take() && Body::fits_take(value);
                if !is_take || !self.roster.has_takes() || number_at(entry.seq) != number {
                    return self.fail("take", format!("{entry:?} is certified as a take"));
                }
                // One process at a time has an honest key, and none ties with an earlier one.
                let entry = Entry { slot: slot_of(entry.slot), ..entry };
                let is_signed = self.entries.is_signed(&entry) || self.roster.quorum() == 1;
                if self.is_honest(entry.slot) && !is_signed {
                    return self.fail("forgery", format!("{entry:?} is not its owner's take"));
                }
                continue;
            }
            let entry = Entry { slot: slot_of(entry.slot), ..entry };
            let is_honest = self.is_honest(entry.slot);
            if entry.is_void() && value.is_empty() && !is_honest {
                continue;
            }
            let body = Body::of(value);
            // The kernel's `value_bytes_max` is under test, so the limit is worked out here.
            let bytes_max = |limits: Limits| match self.roster.is_follower(entry.slot) {
                true => VALUE_BYTES_MAX,
                false => limits.value_bytes.into(),
            };
            if let Some(bytes_max) = self.roster.limits(entry.slot).map(bytes_max)
                && (body.value.unwrap_or_default().len() > bytes_max
                    || body.claims.len() > self.roster.claims_bytes(entry.slot))
            {
                return self.fail("limit", format!("{entry:?} is certified, and is too long"));
            }
            if is_honest && self.owned.insert(entry) {
                // A member that is a quorum by itself need not send its entries.
                let is_signed = self.entries.is_signed(&entry) || self.roster.quorum() == 1;
                if !is_signed || !self.entries.is_an_update(&entry) {
                    let detail = format!("{entry:?} is certified, and is not its owner's");
                    return self.fail("forgery", detail);
                }
            }
            if !self.values.get(&entry.digest).is_some_and(|known| is_same(known, value)) {
                if Digest::of(value) != entry.digest {
                    return self.report(
                        id,
                        "value",
                        format!("gave out a wrong value for {entry:?}"),
                    );
                }
                self.values.insert(entry.digest, value.clone());
            }
        }
        if let Some(part) = &snapshot.part {
            let whole = self.views.get(&(number, ballot.weight));
            let mut cells = part.slots.iter().flat_map(cells_of);
            if whole.is_some_and(|it| cells.any(|cell| it.version(cell) != view.version(cell))) {
                self.fail("fork", format!("{view:?} is no part of the view of {ballot:?}"));
            }
            return;
        }
        // A roster begins with an empty view, which no quorum has certified.
        if !certificate.votes.signers.is_empty()
            || snapshot.is_confirmed_only()
            || view.weight() > 0
        {
            self.view(number, view);
        }
    }

    fn view(&mut self, number: u32, view: &View) {
        let place = (number, view.weight());
        // R23: takes end with their roster.
        let covers = |high: &View, low: &View, other: u32| {
            let mut cells = low.cells().filter(|(cell, _)| other == number || !is_take_cell(*cell));
            cells.all(|(cell, low)| high.version(cell).seq > low.seq || high.version(cell) == low)
        };
        let below = self.views.range(..=place).next_back();
        let below = below.filter(|(at, low)| !covers(view, low, at.0));
        let above = self.views.range(place..).next().filter(|(at, high)| !covers(high, view, at.0));
        if let Some((_, rival)) = below.or(above) {
            self.fail("fork", format!("{view:?} and {rival:?} are both certified"));
        }
        self.views.entry(place).or_insert_with(|| view.clone());
    }

    pub(crate) fn halted(&mut self, id: NodeId, halt: Halt) {
        self.report(id, "halt", halt.to_string());
    }

    /// A node accuses no honest one, and a power cut alone never costs it its disk (R12).
    pub(crate) fn status(&mut self, process: &Process) {
        let (id, Some(status)) = (process.id, process.status(self.now)) else { return };
        if status.standing == Standing::Blank && !process.amnesiac {
            self.report(id, "recovery", "takes its sound disk for a damaged one".into());
        }
        if let Some(number) = status.served_past_end {
            self.report(
                id,
                "recovery",
                format!("says that it served past the end of roster {number}"),
            );
        }
        let named = status.equivocations.iter().map(|proof| proof.0.entry.slot);
        for accused in named.chain(status.shunned.iter().copied()) {
            if !self.is_honest(accused) {
                self.caught.insert(accused);
            } else {
                self.report(id, "slander", format!("accuses honest node {accused}: {status:?}"));
            }
        }
    }
}

/// Nodes share most values, so there is seldom a need to read them.
fn is_same(a: &Bytes, b: &Bytes) -> bool {
    std::ptr::eq(&**a, &**b) || a == b
}
