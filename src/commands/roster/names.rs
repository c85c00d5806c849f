//! Sites by name, on the command line and in what a command prints.

use anyhow::{Result, bail};
use stillframe_core::roster::labels::NAME;
use stillframe_core::{NodeId, Roster};

use super::guests::parse_range;

/// The slots that `text` stands for: a number, a range, or a site's name in any letter case.
pub fn slots(roster: &Roster, text: &str) -> Result<std::ops::RangeInclusive<NodeId>> {
    let wanted = text.trim().to_lowercase();
    let is_named = |slot: &NodeId| roster.name(*slot).is_some_and(|it| it.to_lowercase() == wanted);
    let named = Vec::from_iter(roster.owners().iter().filter(is_named));
    // Scripts give numbers, and a site that is later named "7" must not change what they mean.
    match (parse_range(text), &named[..]) {
        (Ok(range), _) => Ok(range),
        (_, [slot]) => Ok(*slot..=*slot),
        (_, []) => {
            bail!("{text:?} is no slot, and no site's name: `stillframe roster show` lists them")
        }
        _ => bail!("slots {named:?} are all named {text:?}: give a number"),
    }
}

pub fn slot(roster: &Roster, text: &str) -> Result<NodeId> {
    match slots(roster, text)?.into_inner() {
        (first, last) if first == last => Ok(first),
        _ => bail!("give one slot, and not {text}"),
    }
}

/// Such as ", feeder 7", or nothing.
pub fn outline_labels(roster: &Roster, slot: NodeId) -> String {
    let labels = roster.labels(slot).iter().filter(|(key, _)| *key != NAME);
    labels.map(|(key, label)| format!(", {key} {label:?}")).collect()
}

/// A line for each site of `old` whose name or labels are others in `new`.
pub fn differences(old: &Roster, new: &Roster) -> String {
    let changed = old.owners().iter().filter(|slot| old.labels(*slot) != new.labels(*slot));
    let line = |slot| {
        format!(
            "  slot {} is labelled {}{}\n",
            old.title(slot),
            new.title(slot),
            outline_labels(new, slot)
        )
    };
    changed.map(line).collect()
}
