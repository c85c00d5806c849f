//! What a script says for its liars: cuts, seals and certificates that only they have.

use std::collections::BTreeSet;
use std::sync::MutexGuard;

use bytes::Bytes;
use stillframe_core::crypto::MultiSignature;
use stillframe_core::kernel::Code;
use stillframe_core::lattice::{
    Ballot, Batch, Certificate, Cut, Published, Seal, Seq, View, Warrant, seq_of,
};
use stillframe_core::message::{Proposal, Pushed, Subject};
use stillframe_core::{Message, NodeId};
use stillframe_sim::process::Pid;

use super::puppet::{Plot, Puppet};
use super::{Mode, Script, has_signed, ids, vouches_of};

/// No voter is spent before it has vouched for this many cuts of a round.
const VOUCHES_MIN: usize = 16;

impl Script {
    /// Makes liars of running members. They supply everyone, until the script says otherwise.
    pub fn cast(&mut self, liars: &[Pid], mode: Mode) {
        assert!(liars.len() <= self.faults_max);
        for &pid in liars {
            let plot = self.plot.clone();
            self.turn_liar(pid, |node| Box::new(Puppet { node, plot, replies: [].into() }));
        }
        self.liars = liars.to_vec();
        let (all, mut plot) = (&self.roster.voters().to_members(), self.plot());
        (plot.mode, plot.gets_lists, plot.gets_values) = (mode, all.clone(), all.clone());
    }

    /// From now on the script alone speaks for `liar`, and carries the round.
    pub fn take_over(&mut self, liar: Pid) {
        self.cast(&[liar], Mode::Silent);
        self.freeze();
    }

    pub fn plot(&self) -> MutexGuard<'_, Plot> {
        self.plot.lock().unwrap()
    }

    pub fn was_asked_by(&self, pid: Pid) -> bool {
        self.plot().requests.iter().any(|(asker, _)| *asker as usize == pid)
    }

    /// The liars supply nothing more.
    pub fn hoard(&mut self) {
        let mut plot = self.plot();
        (plot.gets_lists, plot.gets_values) = Default::default();
    }

    /// The highest that a cut of the current round may hold.
    pub fn seq(&self) -> Seq {
        seq_of(self.round() + 1)
    }

    pub fn entry(&self, owner: Pid, seq: Seq, value: impl Into<Bytes>) -> Published {
        Published::sign(&self.roster, &self.keys[owner], owner as NodeId, seq, value.into())
    }

    pub fn push(&mut self, liar: Pid, to: &[Pid], entries: &[Published]) {
        let pushed = entries.iter().cloned().map(|Published { slot, seq, signature, value }| {
            Pushed { slot, seq, signature, base: 0, bytes: value }
        });
        self.send(liar, &ids(to), Message::Bundle(pushed.collect()));
    }

    /// A cut of the current round, which the liars can supply.
    pub fn cut_of(&self, entries: &[Published]) -> Cut {
        let mut listed = Vec::from_iter(entries.iter().map(|entry| entry.signed_entry().entry));
        listed.sort();
        self.cut_of_list(Batch::new(listed).unwrap(), entries)
    }

    /// The same, where the values need not be those of the list.
    pub fn cut_of_list(&self, batch: Batch, values: &[Published]) -> Cut {
        let cut = Cut { round: self.round() + 1, batch: batch.id(), root: None, renewed: false };
        self.plot().batches.insert(batch.id(), (batch, values.to_vec()));
        cut
    }

    pub fn coded_cut_of(&self, entry: &Published) -> Cut {
        let shard = Code::new(&self.roster).unwrap().encode(std::slice::from_ref(&entry.value), 0);
        Cut { root: shard.root(), ..self.cut_of(std::slice::from_ref(entry)) }
    }

    pub fn propose(&mut self, liar: Pid, to: &[Pid], cut: Cut) {
        let places = self.plot().batches[&cut.batch].0.places();
        let proposal =
            Proposal { cut, places, light_places: Default::default(), wave_in_micros: 0 };
        self.send(liar, &ids(to), Message::Cut(Box::new(proposal)));
    }

    /// The sum of these members' shares, whether or not they have given any.
    pub fn forged_sum(&self, signers: &[Pid], subject: Subject) -> MultiSignature {
        let topic = subject.topic(&self.roster);
        let share = |pid: &Pid| self.keys[*pid].share(*pid as NodeId, topic);
        self.roster.add_up(Vec::from_iter(signers.iter().map(share)).iter())
    }

    pub fn forged_seal(&self, signers: &[Pid], cut: Cut) -> Seal {
        Seal { warrant: Warrant::Cut(cut), vouchers: self.forged_sum(signers, Subject::Cut(cut)) }
    }

    /// Waits until `signers` have sent their shares, and adds the liars' to those.
    #[track_caller]
    pub fn sum(&mut self, signers: &[Pid], subject: Subject) -> MultiSignature {
        let what = format!("{signers:?} sign {subject:?}");
        self.until(&what, |world| has_signed(world, signers, subject));
        self.forged_sum(&[signers, &self.liars].concat(), subject)
    }

    /// Has `vouchers` vouch for the cut.
    #[track_caller]
    pub fn seal_cut(&mut self, liar: Pid, vouchers: &[Pid], cut: Cut) -> Seal {
        self.propose(liar, vouchers, cut);
        Seal { warrant: Warrant::Cut(cut), vouchers: self.sum(vouchers, Subject::Cut(cut)) }
    }

    #[track_caller]
    pub fn seal(&mut self, liar: Pid, vouchers: &[Pid], entries: &[Published]) -> Seal {
        self.seal_cut(liar, vouchers, self.cut_of(entries))
    }

    /// The seal of one of many cuts that liars have proposed in this round. Each voter must vouch, or else
    /// answer that it is spent, once it may be. The script then signs for it, so the hoard is as large as ever.
    #[track_caller]
    pub fn hoarded_seal(&mut self, vouchers: &[Pid], cut: Cut) -> Seal {
        let subject = Subject::Cut(cut);
        let before = self.transport.log.get_or_insert_default().len();
        self.until(&format!("{vouchers:?} answer {cut:?}"), |world| {
            let sent = || world.transport.log.iter().flat_map(|log| &log[before..]);
            let is_spent = |pid: Pid| {
                let mut own = sent().filter(|parcel| parcel.from as usize == pid);
                own.any(|parcel| matches!(parcel.message, Message::Spent(of) if of == cut.round))
            };
            vouchers.iter().all(|pid| has_signed(world, &[*pid], subject) || is_spent(*pid))
        });
        for &pid in vouchers.iter().filter(|pid| !has_signed(self, &[**pid], subject)) {
            let given = vouches_of(self, pid).filter(|it| it.round == cut.round);
            let given = BTreeSet::from_iter(given).len();
            assert!(given >= VOUCHES_MIN, "{pid} is spent after {given} vouches");
        }
        self.forged_seal(&[vouchers, &self.liars].concat(), cut)
    }

    pub fn show(&mut self, liar: Pid, to: &[Pid], seal: &Seal) {
        self.send(liar, &ids(to), Message::Seal(Box::new(seal.clone())));
    }

    /// The ballot of the current round for the certified view joined with `seals`, and that view.
    pub fn ballot(&self, seals: &[Seal]) -> (Ballot, View) {
        let (mut view, plot) = (self.snapshot().view.clone(), self.plot());
        let entries = seals.iter().flat_map(|it| plot.batches[&it.warrant.batch()].0.entries());
        entries.for_each(|entry| _ = view.join(entry));
        (Ballot::new(self.round() + 1, view.hash(), view.weight(), None), view)
    }

    /// Has `voters` vote for all of `seals`. It shows them eight at a time, which is a peer's place.
    #[track_caller]
    pub fn lock(&mut self, liar: Pid, voters: &[Pid], seals: &[Seal]) -> Certificate {
        let (mut shown, mut certificate) = (0, None);
        for page in seals.chunks(8) {
            page.iter().for_each(|seal| self.show(liar, voters, seal));
            shown += page.len();
            let (ballot, _) = self.ballot(&seals[..shown]);
            let votes = self.sum(voters, Subject::Ballot(ballot));
            certificate = Some(Certificate { ballot, votes });
        }
        certificate.unwrap()
    }

    pub fn announce(&mut self, liar: Pid, to: &[Pid], certificate: &Certificate) {
        self.send(liar, &ids(to), Message::Certificate(Box::new(certificate.clone())));
    }

    /// Ends a frozen round with an empty cut. `voters` certify that, and `rest` are only told.
    #[track_caller]
    pub fn end_round(&mut self, liar: Pid, voters: &[Pid], rest: &[Pid]) {
        let (seal, all) = (self.seal(liar, voters, &[]), [voters, rest].concat());
        let certificate = self.lock(liar, voters, &[seal]);
        self.announce(liar, &all, &certificate);
        let holds = |world: &stillframe_sim::World, pid: &Pid| {
            world.status(*pid).unwrap().round == certificate.ballot.round
        };
        self.until("the round ends", |world| all.iter().all(|pid| holds(world, pid)));
    }
}
