//! The changes that make a roster's voters those of a host list, in steps that each leave a margin.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use stillframe_config::hosts::{Place, plain_region};
use stillframe_config::{Address, check_addresses};
use stillframe_core::crypto::{SecretKeys, encode};
use stillframe_core::members::Members;
use stillframe_core::roster::labels::NAME;
use stillframe_core::roster::{Edit, Member};
use stillframe_core::{NodeId, Roster, VALUE_BYTES_MAX};

use super::sites::Site;

/// What a signed change takes besides its edits, at most.
pub const CHANGE_HEAD_BYTES: usize = 128;

/// `remarks` gets a line on each voter that stays although `sites` lack it.
pub fn edits(
    roster: &Roster,
    sites: &[Site],
    retires: bool,
    remarks: &mut String,
) -> Result<Vec<Edit>> {
    let slots = pair_up(roster, sites);
    // A list with none may only have a garbled heading, so it erases none.
    let has_names = sites.iter().any(|it| it.place.labels.contains_key(NAME));
    // Sites move first, since a new one may take an address that they leave.
    let (mut edits, mut additions, mut missing) = (Vec::new(), Vec::new(), Vec::new());
    let mut new_slots = roster.slots() as NodeId..;
    for (Site { place, keys, key_file, keeps_port }, slot) in sites.iter().zip(&slots) {
        let place = &Place { region: spelling_of(&place.region, roster), ..place.clone() };
        let Some(slot) = *slot else {
            missing.extend(keys.is_none().then_some(key_file.as_str()));
            additions.extend(keys.clone().map(|keys| Edit::Add(place.member(keys))));
            additions.extend(new_slots.next().and_then(|slot| place.label(slot)));
            continue;
        };
        let old = &roster.listing().members[usize::from(slot)];
        // Key files are named by address, so one may be left from the site that had the address before.
        let name = place.labels.get(NAME).filter(|it| roster.name(slot) != Some(it));
        let is_left_out = |id: &NodeId| !slots.contains(&Some(*id));
        let mut namesakes =
            roster.voters().iter().filter(|id| name.is_some_and(|it| roster.name(*id) == Some(it)));
        if let Some(other) = namesakes.find(is_left_out) {
            bail!(
                "nothing was changed: the row of {} has the name of slot {}, but {key_file} is the \
                 key of slot {}. Remove that file, or correct the name",
                place.address,
                roster.title(other),
                roster.title(slot)
            );
        }
        // The folder may still have a key that `roster rekey` has replaced.
        let keys = keys.clone().filter(|keys| !roster.has_ever_listed(&keys.signing));
        let mut new = place.member(keys.unwrap_or(old.keys.clone()));
        if *keeps_port {
            let port = old.address.parse::<Address>()?.port;
            new.address = Address { port, ..place.address.clone() }.to_string();
        }
        if plain_region(&new.region) == plain_region(&old.region) {
            new.region.clone_from(&old.region);
        }
        edits.extend((new != *old).then_some(Edit::Replace(slot, new)));
        let mut labels = place.labels.clone();
        labels.extend(roster.name(slot).filter(|_| !has_names).map(|it| (NAME.into(), it.into())));
        if labels != *roster.labels(slot) {
            edits.push(Edit::Label(slot, labels));
        }
    }
    ensure!(
        missing.is_empty(),
        "new sites need these public keys in the folder that --keys names: {}",
        missing.join(", ")
    );
    edits.append(&mut additions);
    for slot in roster.voters().iter().filter(|slot| !slots.contains(&Some(*slot))) {
        match retires {
            true => edits.push(Edit::Retire(slot)),
            false => {
                *remarks += &format!(
                    "  slot {} is not in the list, and stays unless you give --retire\n",
                    roster.title(slot)
                )
            }
        }
    }
    Ok(edits)
}

/// `region` as the voters have it, if any is there. Nodes compare regions byte for byte.
pub fn spelling_of(region: &str, roster: &Roster) -> String {
    let voters = roster.voters().iter().map(|id| &roster.listing().members[usize::from(id)]);
    let (known, plain) =
        (BTreeSet::from_iter(voters.map(|it| &it.region[..])), plain_region(region));
    known.into_iter().find(|it| plain_region(it) == plain).unwrap_or(region).into()
}

/// The voter that each site already is: the one with its key, or else its name, or else its address.
fn pair_up(roster: &Roster, sites: &[Site]) -> Vec<Option<NodeId>> {
    let member = |slot: NodeId| -> &Member { &roster.listing().members[usize::from(slot)] };
    let addresses = Vec::from_iter(sites.iter().map(|site| site.place.address.to_string()));
    let signs: [&dyn Fn(usize, NodeId) -> bool; 3] = [
        &|at, slot| sites[at].keys.as_ref() == Some(&member(slot).keys),
        &|at, slot| {
            sites[at].place.labels.get(NAME).is_some_and(|it| roster.name(slot) == Some(it))
        },
        &|at, slot| addresses[at] == member(slot).address,
    ];
    // Two sites may share a name.
    let both = |at, slot| signs[1](at, slot) && signs[2](at, slot);
    let (mut slots, mut free): (_, Members) =
        (vec![None; sites.len()], roster.voters().to_members());
    for is_same in [signs[0], &both, signs[1], signs[2]] {
        for (at, slot) in slots.iter_mut().enumerate().filter(|(_, slot)| slot.is_none()) {
            *slot = free.iter().find(|slot| is_same(at, *slot));
            slot.inspect(|slot| free.remove(*slot));
        }
    }
    slots
}

/// Shares `edits` out among changes. The sites that a change brings, re-keys or moves are absent at
/// first, so each leaves room for half of f to fail besides, unless it is one site's.
pub fn steps(roster: &Roster, mut edits: &[Edit], operator: &SecretKeys) -> Result<Vec<Vec<Edit>>> {
    let (mut steps, mut last) = (Vec::new(), roster.follow(&[])?);
    while !edits.is_empty() {
        let follow =
            |count: usize| last.follow(&[last.propose(edits[..count].into()).sign(operator)]);
        let is_safe = |next: Roster| {
            let (staying, voters) = (next.staying().len(), next.voters().len());
            staying + 1 >= voters || staying >= next.quorum() + last.faults().min(next.faults()) / 2
        };
        let mut bytes = CHANGE_HEAD_BYTES;
        // A joining site learns of its place from the voters that it knows, so they leave later.
        let first_new =
            edits.iter().position(|it| matches!(it, Edit::Add(_))).unwrap_or(edits.len());
        let most = (first_new..edits.len()).find(|at| matches!(edits[*at], Edit::Retire(_)));
        let most =
            most.filter(|most| follow(*most).map_or(true, |it| check_addresses(&it).is_ok()));
        // A step moves only as many sites as may be at a wrong address. Two that swap go together.
        let is_move = |at: &usize| {
            let old = |slot: &NodeId| &last.listing().members[usize::from(*slot)];
            matches!(&edits[*at], Edit::Replace(slot, new) if old(slot).address != new.address)
        };
        let mut surplus = (0..edits.len()).filter(is_move).skip((last.faults() / 2).max(1));
        let surplus =
            surplus.find(|at| follow(*at).map_or(true, |it| check_addresses(&it).is_ok()));
        let most = most.into_iter().chain(surplus).min();
        let counts = Vec::from_iter((1..=most.unwrap_or(edits.len())).take_while(|count| {
            bytes += encode(&edits[count - 1]).len();
            bytes <= VALUE_BYTES_MAX
        }));
        let count = counts.partition_point(|count| follow(*count).is_ok_and(is_safe)).max(1);
        last = follow(count)?;
        check_addresses(&last)?;
        steps.push(edits[..count].into());
        edits = &edits[count..];
    }
    Ok(steps)
}

/// A line for each change that leads from `old` to `new`.
pub fn outline(old: &Roster, new: &Roster) -> String {
    let line = |it: Roster| {
        let (voters, staying) = (it.voters().len(), it.staying().len());
        format!(
            "  Step {}: {voters} voters, of which {} are new or changed. Until those run, {} more may fail\n",
            it.number() - old.number(),
            voters - staying,
            staying.saturating_sub(it.quorum())
        )
    };
    (old.number() + 1..=new.number()).flat_map(|number| new.earlier(number)).map(line).collect()
}
