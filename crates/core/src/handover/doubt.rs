//! Keeps a node from voting on a disk that may be older than the roster in force (H6).
//!
//! The folder lists changes that the disk has not seen, and that may have been submitted. Only other
//! members can say whether they have come into force.

use std::collections::BTreeMap;

use super::{Listed, Note, Progress, Site};
use crate::Time;
use crate::roster::{Past, SigningKey};

pub(super) struct Doubt {
    /// That of the folder's roster.
    past: Past,
    /// The least that each member of those rosters has stated since this process began.
    witnesses: BTreeMap<SigningKey, Progress>,
    is_weighed: bool,
    ask_at: Option<Time>,
}

impl Doubt {
    pub fn new(listed: &Listed) -> Self {
        let mut past = listed.roster.past();
        past.sizes.truncate(listed.submitted() as usize + 1);
        Self { past, witnesses: BTreeMap::new(), is_weighed: false, ask_at: None }
    }

    pub fn hear(&mut self, key: SigningKey, progress: Progress) {
        if self.past.tenures.contains_key(&key) && !self.witnesses.contains_key(&key) {
            self.witnesses.insert(key, progress);
            self.is_weighed = false;
        }
    }

    /// The node has entered another roster.
    pub fn weigh_again(&mut self) {
        self.is_weighed = false;
    }

    /// Whether roster `later` cannot be the newest with a certificate. If it were, a quorum of it
    /// would have entered it, a quorum of roster `own` would have closed, and at most its f members
    /// could deny either.
    fn rules_out(&self, own: u32, later: u32) -> bool {
        let faults = self.past.sizes[later as usize].faults;
        let lacks_quorum = |number: u32, reached: Progress| {
            let denials = self.witnesses.iter().filter(|(key, progress)| {
                let tenure = &self.past.tenures[*key];
                **progress < reached && tenure.contains(&number) && tenure.contains(&later)
            });
            denials.count() > self.past.sizes[number as usize].spare + faults
        };
        lacks_quorum(later, Progress::entered(later)) || lacks_quorum(own, Progress::closed(own))
    }
}

impl Site {
    pub(super) fn advance_doubt(&mut self) {
        let Some(mut doubt) = self.doubt.take() else { return };
        let (roster, me) = (self.roster().clone(), usize::from(self.node.base.cx.me));
        let (own, sizes) = (roster.number(), &doubt.past.sizes);
        let is_listed = sizes.get(own as usize).is_some_and(|it| it.digest == roster.digest());
        let mut later = own + 1..sizes.len() as u32;
        doubt.hear(roster.listing().members[me].keys.signing, self.progress());
        let is_settled = !is_listed
            || self.has_seen_service()
            || (!std::mem::replace(&mut doubt.is_weighed, true)
                && later.all(|later| doubt.rules_out(own, later)));
        self.node.restart.is_in_doubt = !is_settled;
        if is_settled {
            return;
        }
        // Members state their progress as they connect, and one that is further on tells this node.
        let next_at = self.node.base.cx.now + self.node.base.pace.patience() * 2;
        if self.node.base.cx.is_due(*doubt.ask_at.get_or_insert(next_at)) {
            let is_unheard = |id: &_| {
                roster.keys(*id).is_some_and(|keys| !doubt.witnesses.contains_key(&keys.signing))
            };
            self.send(roster.voters().iter().filter(is_unheard).collect(), Note::Behind(own));
            doubt.ask_at = Some(next_at);
        }
        self.doubt = Some(doubt);
    }
}
