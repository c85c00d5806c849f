//! Sites' names and other labels. They are for people, and no rule reads them.

use std::collections::BTreeMap;

use super::{Edition, NodeId, Roster, RosterError};

/// One site's labels, by their headings. Its name is the one under [`NAME`].
pub type Labels = BTreeMap<String, String>;

pub const NAME: &str = "name";
/// A light site has no region of its own, so this label keeps it.
pub const REGION: &str = "region";
pub const LABELS_MAX: usize = 16;
pub const LABEL_CHARACTERS_MAX: usize = 64;

/// Whether it can be a label or its heading. Those are printed as they are, so none can steer a terminal.
pub fn is_label(text: &str) -> bool {
    (1..=LABEL_CHARACTERS_MAX).contains(&text.chars().count()) && !text.contains(char::is_control)
}

impl Edition {
    pub(super) fn label(&mut self, slot: NodeId, labels: &Labels) -> Result<(), RosterError> {
        if usize::from(slot) >= self.listing.members.len() {
            return Err(RosterError::NoMember(slot));
        }
        if labels.len() > LABELS_MAX
            || !labels.iter().all(|(key, it)| is_label(key) && is_label(it))
        {
            return Err(RosterError::BadLabels(slot));
        }
        self.labels.insert(slot, labels.clone());
        Ok(())
    }
}

impl Roster {
    pub fn labels(&self, slot: NodeId) -> &Labels {
        static NONE: Labels = Labels::new();
        self.edition.labels.get(&slot).unwrap_or(&NONE)
    }

    /// One of a site's labels. Under [`REGION`], a site that has no such label has the region in which it votes or follows.
    pub fn label(&self, slot: NodeId, heading: &str) -> Option<&str> {
        let member = self.listing().members.get(usize::from(slot)).map(|it| &it.region);
        let region = self.location(slot).map(|it| &it.region).or(member);
        let region = region.filter(|it| heading == REGION && !it.is_empty());
        self.labels(slot).get(heading).or(region).map(String::as_str)
    }

    pub fn name(&self, slot: NodeId) -> Option<&str> {
        self.labels(slot).get(NAME).map(String::as_str)
    }

    /// Such as "3 (Quay)", or "3" for a site with no name.
    pub fn title(&self, slot: NodeId) -> String {
        self.name(slot).map_or(slot.to_string(), |name| format!("{slot} ({name})"))
    }
}
