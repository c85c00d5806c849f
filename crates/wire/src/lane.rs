//! The classes of traffic that a transport keeps apart.

/// Small messages must never wait behind bulky ones, nor polls behind anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Control,
    Bulk,
    Read,
}

impl Lane {
    /// The lane for bulk, or else that for small messages.
    pub fn of(is_bulk: bool) -> Self {
        if is_bulk { Self::Bulk } else { Self::Control }
    }
}
