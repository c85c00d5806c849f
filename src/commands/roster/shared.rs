//! What a roster sets for all members: the wire version, and the settings that they must share.

use anyhow::{Context, Result, ensure};
use stillframe_core::Roster;
use stillframe_core::roster::Edit;
use stillframe_core::shared::SHARED_SETTINGS;

/// Reads `NAME=VALUE`. The name may be written as it is in `--set`.
pub fn edit(assignment: &str) -> Result<Edit> {
    let (name, value) = assignment.split_once('=').context("the form is NAME=VALUE")?;
    let name = name.trim().trim_start_matches("tuning.");
    let setting = SHARED_SETTINGS.iter().find(|it| it.name == name).with_context(|| {
        let names = SHARED_SETTINGS.map(|it| it.name).join(", ");
        format!("the roster holds only {names}: other settings go in node.toml")
    })?;
    let (least, most) = setting.range.clone().into_inner();
    let value = value.trim().parse().unwrap_or(0);
    ensure!(setting.range.contains(&value), "{name} takes a whole number from {least} to {most}");
    Ok(Edit::Setting(name.into(), value.to_string()))
}

/// A line for each, but for those that `old` has too.
pub fn describe(roster: &Roster, old: Option<&Roster>) -> String {
    let lines = |roster: &Roster| {
        let settings =
            roster.settings().map(|(name, value)| format!("Setting: {name} = {value}\n"));
        Vec::from_iter(settings.chain([format!("Wire version: {}\n", roster.wire_version())]))
    };
    let known = old.map(lines).unwrap_or_default();
    lines(roster).into_iter().filter(|line| !known.contains(line)).collect()
}
