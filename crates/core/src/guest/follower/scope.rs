//! Which slots a follower is fed: all, or only the main ones (F2). `journal/wide-ids.md` has the reasons.

use stillframe_kernel::Chosen;

use super::Context;
use crate::guest::IDLE_POLL_EVERY;
use crate::members::Members;
use crate::{Roster, Time};

#[derive(Default)]
pub(super) struct Scope {
    /// `None` unless light sites outnumber these, since little is saved otherwise.
    main: Option<Members>,
    /// When it last had a use for any other slot.
    needed_at: Option<Time>,
}

impl Scope {
    pub fn new(roster: &Roster) -> Self {
        let main = Some(roster.main_slots()).filter(|it| roster.light_sites() > it.len());
        Self { main, needed_at: None }
    }

    /// Takes over what the follower has needed under an earlier roster.
    pub fn carry_on(&mut self, earlier: &Self) {
        self.needed_at = earlier.needed_at;
    }

    pub fn chosen(&self) -> Chosen {
        self.main.clone().filter(|_| self.needed_at.is_none())
    }

    /// Says whether the choice has changed. It keeps all slots for a while after their last use, since to fetch
    /// them again costs about as much as a minute of their changes.
    pub fn advance(&mut self, cx: &Context) -> bool {
        let Some(main) = &self.main else { return false };
        let was_whole = self.needed_at.is_some();
        self.needed_at = match cx.kernel.is_served_by(main) {
            true => self.needed_at.filter(|at| cx.now < *at + IDLE_POLL_EVERY),
            false => Some(cx.now),
        };
        was_whole != self.needed_at.is_some()
    }
}
