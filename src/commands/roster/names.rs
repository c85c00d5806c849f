//! Sites by name, on the command line and in what a command prints.

use std::ops::RangeInclusive;

use anyhow::{Result, bail, ensure};
use stillframe_core::roster::FIRST_OBSERVER;
use stillframe_core::roster::labels::NAME;
use stillframe_core::{NodeId, Roster, ids};

use super::guests::parse_range;

/// The slots that `text` stands for: a number, a range, or a site's name in any letter case.
/// `slot:` or `name:` before it says which.
pub fn slots(roster: &Roster, text: &str) -> Result<RangeInclusive<NodeId>> {
    if let Some(Ok(range)) = text.strip_prefix("slot:").map(parse_range) {
        return Ok(range);
    }
    let wanted = text.strip_prefix("name:").unwrap_or(text).trim().to_lowercase();
    let is_named = |slot: &NodeId| roster.name(*slot).is_some_and(|it| it.to_lowercase() == wanted);
    let named = Vec::from_iter(roster.owners().iter().filter(is_named));
    match (parse_range(text), &named[..]) {
        // Many lists number their sites from 1, and a retirement is for good.
        (Ok(range), _) if named.iter().any(|slot| range != (*slot..=*slot)) => bail!(
            "{text} is a slot, and also the name of another site: write slot:{text} or name:{text}"
        ),
        (Ok(range), _) => check_no_observer_had(roster, range.clone()).map(|()| range),
        (_, [slot]) => Ok(*slot..=*slot),
        (_, []) => {
            bail!("{text:?} is no slot, and no site's name: `stillframe roster show` lists them")
        }
        _ => bail!("slots {named:?} are all named {text:?}: give a number"),
    }
}

/// A script may still know an observer by the number that has become a slot's, and a retirement is for good.
pub fn check_no_observer_had(roster: &Roster, numbers: RangeInclusive<NodeId>) -> Result<()> {
    let slots = numbers.take_while(|number| (*number as usize) < roster.slots());
    for number in slots.filter_map(|number| u16::try_from(number).ok()) {
        let id = ids::widen(number);
        ensure!(
            id < FIRST_OBSERVER || roster.guest(id).is_none(),
            "{number} is a slot, and was the number of observer {id}: name it as slot:{number} or {id}"
        );
    }
    Ok(())
}

pub fn slot(roster: &Roster, text: &str) -> Result<NodeId> {
    match slots(roster, text)?.into_inner() {
        (first, last) if first == last => Ok(roster.id_of(first)),
        _ => bail!("give one slot, and not {text}"),
    }
}

/// Such as ", feeder 7", or nothing.
pub fn outline_labels(roster: &Roster, slot: NodeId) -> String {
    let labels = roster.each_label(slot).filter(|(key, _)| *key != NAME);
    labels.map(|(key, label)| format!(", {key} {label:?}")).collect()
}

/// A line for each site of `old` whose name or labels are others in `new`.
pub fn differences(old: &Roster, new: &Roster) -> String {
    let changed =
        old.owners().iter().filter(|slot| old.each_label(*slot).ne(new.each_label(*slot)));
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

/// The first few of `slots`, for one line of progress.
pub fn some_of(roster: &Roster, slots: &[NodeId]) -> String {
    const NAMED_MAX: usize = 8;
    let named = slots.iter().take(NAMED_MAX).map(|slot| roster.title(*slot));
    Vec::from_iter(named.chain((slots.len() > NAMED_MAX).then(|| "...".into()))).join(", ")
}
