//! Joins proposals into the lock, and votes or refuses (R6, R7).

use crate::calls::{After, Lack, Reply};
use crate::lattice::{Ballot, Certificate, Seal, SealName};
use crate::message::{Refusal, Wanted};
use crate::{Message, Node, NodeId};

impl Node {
    /// `base` has been learnt already.
    pub(crate) fn consider_ballot(
        &mut self,
        base: &Certificate,
        ballot: &Ballot,
        seals: &[SealName],
        muster: bool,
    ) -> Result<Reply, Lack> {
        // R6.
        if ballot.round > self.chain.current_round() {
            return Ok(Reply::Nothing);
        }
        if self.rebuild.is_some() {
            return Err(Lack::Time);
        }
        // H1. The news that closes this node may be just behind the ballot.
        if !muster && ballot.successor != self.closing.successor {
            return if self.closing.successor.is_none() {
                Err(Lack::Time)
            } else {
                Err(Lack::Hope)
            };
        }
        if self.lock.contents.hash != ballot.view {
            self.join_seals(ballot.proposer, base, seals)?;
        }
        // R7.
        let lock = &self.lock;
        if lock.contents.hash != ballot.view || lock.voted.round > ballot.round {
            let is_shown = |seal: &&Seal| seals.iter().any(|name| name.batch.id == seal.batch.id());
            return Ok(Reply::Refuse(Message::Refusal(Box::new(Refusal {
                certificate: self.chain.snapshot.certificate.clone(),
                round: lock.voted.round,
                seals: lock.seals.iter().filter(|seal| !is_shown(seal)).map(Seal::name).collect(),
            }))));
        }
        if lock.contents.view.weight() != ballot.weight {
            return Ok(Reply::Nothing);
        }
        if muster && self.restart.is_sound() {
            self.restart.mustered_views.insert(ballot.view, ());
            return Ok(Reply::Sign(After::Nothing));
        }
        if muster || !self.restart.may_vote() {
            return Ok(Reply::Nothing);
        }
        if self.disk.is_backlogged() {
            return Err(Lack::Time);
        }
        self.lock.raise_voted(ballot.round);
        Ok(Reply::Sign(After::Lock))
    }

    /// R7: joins all of `names` into the lock, or none. `shower` holds `base` joined with them, so
    /// it can supply every value that this takes.
    pub(crate) fn join_seals(
        &mut self,
        shower: NodeId,
        base: &Certificate,
        names: &[SealName],
    ) -> Result<(), Lack> {
        let slots = self.cx.roster.slots();
        if names.len() > slots {
            return Err(Lack::Hope);
        }
        if self.chain.snapshot.certificate.height() < base.height() {
            self.catch_up.note_holder(shower);
            return Err(Lack::Time);
        }
        let mut seals = Vec::new();
        for name in names {
            let places = name.batch.places(slots).ok_or(Lack::Hope)?;
            let view = &self.lock.contents.view;
            if places.iter().all(|(slot, seq)| *seq <= view.seq(*slot)) {
                continue;
            }
            if let Some(ballot) = &name.origin {
                seals.push(self.check_hand_over(shower, name, ballot)?);
                continue;
            }
            if !self.check_later(name.attestation(&self.cx.roster))? {
                self.shun(shower);
                return Err(Lack::Hope);
            }
            let batch = self.resolve(&name.batch, false)?;
            seals.push(Seal {
                batch,
                coding: name.batch.coding,
                vouchers: name.vouchers.clone(),
                origin: None,
            });
        }
        self.join_sealed(seals)
    }

    /// `seals` must be valid.
    pub(crate) fn join_sealed(&mut self, seals: Vec<Seal>) -> Result<(), Lack> {
        let joined = self.lock.joined(&seals, |entry| self.find_value(entry));
        let joined =
            joined.map_err(|lacking| Lack::Entries(lacking.iter().map(Wanted::from).collect()))?;
        let joined = self.cx.roster.intern(joined.hash, || joined);
        self.lock.accept(joined, seals, &self.chain.snapshot.view);
        Ok(())
    }
}
