//! What a site has its driver say to whomever it meets, whether or not they list each other (H7).

use std::sync::Arc;

use super::news::Favour;
use super::site::Ground;
use super::{Listed, Note, Progress, Site};
use crate::lattice::Certificate;
use crate::roster::{SignedChange, SigningKey};
use crate::{Output, Roster};

#[derive(Clone, Debug)]
pub struct Tidings {
    pub progress: Progress,
    /// The newest roster but the first that the site holds a certificate of.
    pub in_force: Option<(Arc<Roster>, Certificate)>,
}

impl Default for Tidings {
    fn default() -> Self {
        Self { progress: Progress::UNKNOWN, in_force: None }
    }
}

impl Tidings {
    /// Shows a node under roster number `theirs` that a later one is in force. It needs no trust in
    /// its bearer, so that node's driver submits it as a note from its own node.
    pub fn proof_for(&self, theirs: u32) -> Option<Note> {
        let (roster, proof) = self.in_force.as_ref().filter(|(it, _)| it.number() > theirs)?;
        let changes = roster.changes()[theirs as usize..].to_vec();
        Some(Note::InForce { changes, proof: proof.clone() })
    }
}

impl Site {
    fn progress(&self) -> Progress {
        match &self.retirement {
            Some(retirement) => Progress::entered(retirement.roster.number()),
            None => self.kernel().progress(),
        }
    }

    pub(super) fn in_force(&self) -> Option<(&Arc<Roster>, &Certificate)> {
        match &self.retirement {
            Some(retirement) => Some((&retirement.roster, retirement.certificate.as_ref()?)),
            None => Some((self.roster(), self.node.certificate()?)),
        }
        .filter(|(roster, _)| roster.number() > 0)
    }

    /// The tidings, if they have changed. They go out before any vote that would belie the last.
    pub(super) fn take_tidings(&mut self) -> Option<Output> {
        let (progress, in_force) = (self.progress(), self.in_force());
        let gist = Some((progress, in_force.map(|(roster, proof)| proof.ballot.names(roster))));
        if gist == self.told {
            return None;
        }
        let in_force = in_force.map(|(roster, proof)| (roster.clone(), proof.clone()));
        self.told = gist;
        Some(Output::Tidings(Box::new(Tidings { progress, in_force })))
    }

    /// The later roster that `changes` lead to, if a quorum of its keys made `proof`.
    fn made_by(&mut self, changes: &[SignedChange], proof: &Certificate) -> Option<Arc<Roster>> {
        let number = self.roster().number();
        let changes = &changes[changes.partition_point(|it| it.change.number <= number)..];
        changes.first()?;
        self.node.base.kernel.follow(changes).filter(|roster| proof.is_made_under(roster))
    }

    /// Leaves the store's roster, if the folder shows that a later one is in force.
    pub(super) fn follow_folder(&mut self, folder: Listed) {
        let changes = folder.roster.changes().get(..folder.fate.in_force() as usize);
        let in_file = changes.zip(folder.fate.certificate.as_ref());
        let in_proof = folder.proof.as_ref().map(|it| (&it.changes[..], &it.certificate));
        for (changes, proof) in in_file.into_iter().chain(in_proof) {
            if let Some(roster) = self.made_by(changes, proof)
                && self.kernel().is_borne_out(&roster, proof)
            {
                self.enter(roster, Ground::Certificate(self.node.base.cx.me, proof.clone()));
            }
        }
    }

    /// Anyone may have brought this, so a false one is no member's fault.
    pub(super) fn on_proof(
        &mut self,
        bearer: Option<SigningKey>,
        changes: &[SignedChange],
        proof: Certificate,
    ) {
        let (me, number) = (self.node.base.cx.me, self.roster().number());
        // All visitors share one allowance, which a stranger must not be able to use up.
        let next = changes.iter().find(|it| it.change.number > number);
        let is_news = next.is_some_and(|it| it.is_signed_after(self.roster()));
        if !is_news || self.has_proof_of(changes) || !self.allows(me, Favour::CheckProof) {
            return;
        }
        let Some(roster) = self.made_by(changes, &proof) else { return };
        bearer.inspect(|key| self.node.base.kernel.hear_visitor(*key, &roster));
        if self.kernel().is_borne_out(&roster, &proof) {
            self.enter(roster, Ground::Certificate(me, proof));
        }
    }

    /// Whether it holds a certificate of the roster that `changes` lead to, or of a later one.
    pub(super) fn has_proof_of(&self, changes: &[SignedChange]) -> bool {
        let number = changes.last().map_or(0, |it| it.change.number);
        self.in_force().is_some_and(|(roster, _)| roster.number() >= number)
    }

    /// A retired site calls on those who stay, until one of them shows that they do without it.
    pub(super) fn advance_retirement(&mut self) {
        let Some(retirement) = &self.retirement else { return };
        self.node.base.cx.deadline = self.node.base.cx.now + self.node.silence_max();
        // Its guests may know no voter that stays.
        if let Some(certificate) = &retirement.certificate {
            let mut desk = self.node.board.desk();
            let last = desk.later.replace((retirement.roster.clone(), certificate.clone()));
            if last.is_none_or(|(_, it)| it != *certificate) {
                desk.ring();
                self.node.board.tray.lock().ring();
            }
        }
        if retirement.certificate.is_none() && self.node.base.cx.is_due(self.news.gossip_at) {
            let (old, new) = (self.roster(), &retirement.roster);
            let stays = |id: &_| old.keys(*id) == new.keys(*id);
            let staying = Vec::from_iter(old.voters().iter().filter(stays));
            let peer = self.node.base.cx.pick(&staying);
            self.send(Vec::from_iter(peer), Note::Behind(self.roster().number()));
            self.news.gossip_at = self.node.base.cx.after(self.node.base.pace.step());
        }
        // A later roster may have promoted it again, and need its vote for a first certificate.
        self.advance_stubs();
        self.advance_fetch();
    }
}
