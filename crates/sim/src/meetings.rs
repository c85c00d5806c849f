//! What drivers tell each other about rosters as they connect, listed or not (H7).

use std::sync::Arc;

use stillframe_core::Message;
use stillframe_core::handover::Note;

use crate::process::{Input, Parcel, Pid};
use crate::{World, ms, wire};

impl World {
    /// Gives process `pid` a note from its own driver.
    pub fn hand_note(&mut self, pid: Pid, note: Note) {
        let (from, message) = (self.processes[pid].id, Message::from(note));
        let (kind, lane) = (wire::kind(&message), message.lane());
        self.feed(pid, Input::Message(Arc::new(Parcel { from, kind, lane, bytes: 0, message })));
    }

    /// `listener` gets `teller`'s tidings, if it has a use for them.
    pub(crate) fn meet(&mut self, listener: Pid, teller: Pid) {
        let (here, there) = (&self.processes[listener], &self.processes[teller]);
        let (number, is_link) = (here.roster.number(), here.knows(there) && there.knows(here));
        let is_of_use = !is_link || here.listed.number() > number;
        // A link's hello comes once. A visit is repeated, with pauses.
        let is_due = |at: &_| !is_link && self.now > *at + ms(100);
        if !is_of_use || !here.is_up() || !here.met.get(&teller).is_none_or(is_due) {
            return;
        }
        let Some(keys) = there.roster.keys(there.id) else { return };
        let met = Note::Met(keys.signing, there.tidings.progress);
        let proof = there.tidings.proof_for(number).filter(|_| !is_link);
        if there.tidings.progress != stillframe_core::handover::Progress::UNKNOWN {
            self.processes[listener].met.insert(teller, self.now);
            [met].into_iter().chain(proof).for_each(|note| self.hand_note(listener, note));
        }
    }
}
