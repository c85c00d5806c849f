//! Settings that all members must share. They affect only speed, and no rule reads them.
//!
//! A program keeps a name that it does not know, and ignores it. So a later release can add a setting
//! with no new kind of edit, which a light site that has not been upgraded could not follow.

use super::labels::is_label;
use super::lost::LOST;
use super::{Edition, Roster, RosterError};

impl Edition {
    pub(super) fn set(&mut self, name: &str, value: &str) -> Result<(), RosterError> {
        if !is_label(name) || !is_label(value) {
            return Err(RosterError::BadSetting);
        }
        if name != LOST {
            self.settings.insert(name.into(), value.into());
        }
        Ok(())
    }
}

impl Roster {
    /// Each name and value that the operator has set, in the order of the names.
    pub fn settings(&self) -> impl Iterator<Item = (&str, &str)> {
        self.edition.settings.iter().map(|(name, value)| (name.as_str(), value.as_str()))
    }

    pub fn setting(&self, name: &str) -> Option<&str> {
        self.edition.settings.get(name).map(String::as_str)
    }
}
