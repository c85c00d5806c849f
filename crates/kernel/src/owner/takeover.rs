//! How a light site takes its slot over under wire version 8, which has no takes (G7).

use super::Owner;

/// How far a process has come in that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Takeover {
    #[default]
    None,
    /// A view has shown its entry. Another process may have signed a higher one before that view.
    Shown,
    /// A view has shown an entry that it signed after that. Whoever can sign a higher one has seen it.
    Firm,
}

impl Takeover {
    /// What it is once a view shows an entry that is signed now.
    pub fn next(self) -> Self {
        if self == Self::None { Self::Shown } else { Self::Firm }
    }
}

impl Owner {
    /// Whether any other process that can replace this one's entries has seen one of them.
    pub fn has_taken_over(&self) -> bool {
        self.takeover == Takeover::Firm
    }

    /// The number of the last update that it has taken.
    pub fn last_update(&self) -> u64 {
        self.waiting.last()
    }
}
