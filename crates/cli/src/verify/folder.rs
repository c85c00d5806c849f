//! `stillframe verify`, given a folder of grants, scans and ledgers.

mod ledger;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use indicatif::{ParallelProgressIterator, ProgressBar, ProgressFinish};
use rayon::prelude::*;
use serde_json::json;
use stillframe_client::history::Ledger;
use stillframe_core::lattice::{Height, Part};
use stillframe_core::{NodeId, Roster, Snapshot};
use stillframe_reserve::{Deal, Grant, NamedLeg, Seen};

use super::{check_scan, contents, decode, load, scan_in};
use crate::display::escape;
use crate::receipt::Kind;
use crate::{note, print, print_json, receipt};

enum Proof {
    Grant(Grant),
    Deal(Deal),
    /// It proves nothing, and is often saved beside grants.
    Refusal,
    Scan(Height, Seen),
    Ledger(Ledger),
}

/// The roster that was given, and the earlier ones that have been needed.
struct Rosters(Arc<Roster>, Mutex<BTreeMap<u32, Option<Arc<Roster>>>>);

impl Rosters {
    /// The newest, if it has no such number. A check under that then says what is wrong.
    fn numbered(&self, number: u32) -> Arc<Roster> {
        let mut known = self.1.lock().expect("nothing panics under this lock");
        let earlier = known.entry(number).or_insert_with(|| self.0.earlier(number).map(Arc::new));
        earlier.clone().unwrap_or_else(|| self.0.clone())
    }
}

pub fn verify(folder: &Path, roster_file: &Path, json: bool) -> Result<()> {
    let rosters = Rosters(stillframe_config::read_roster(roster_file)?.into(), Mutex::default());
    let files = files_in(folder, &roster_file.canonicalize()?)?;
    ensure!(!files.is_empty(), "{} has no files", folder.display());
    let bar = ProgressBar::new(files.len() as u64).with_finish(ProgressFinish::AndClear);
    let proofs: Vec<_> =
        files.par_iter().progress_with(bar).map(|it| check(it, &rosters)).collect();

    let (mut grants, mut scans, mut ledgers) = (BTreeSet::new(), Vec::new(), Vec::new());
    let (mut refusals, mut give_backs, mut failures) = (0, 0, 0);
    let mut fail = |path: &Path, error: anyhow::Error| {
        note!("{}", escape(&format!("{} is NOT verified: {error:#}", path.display())));
        failures += 1;
    };
    for (path, proof) in files.iter().zip(proofs) {
        match proof {
            // A repeated call has a receipt too, and claims only once.
            Ok(Proof::Grant(Grant { pool, period, slot, id, amount, .. })) => {
                grants.insert((
                    slot,
                    id,
                    vec![NamedLeg { pool, from: period, amounts: vec![amount] }],
                ));
            }
            Ok(Proof::Deal(Deal { is_give_back: true, .. })) => give_backs += 1,
            Ok(Proof::Deal(Deal { slot, id, legs, .. })) => _ = grants.insert((slot, id, legs)),
            Ok(Proof::Refusal) => refusals += 1,
            Ok(Proof::Scan(height, seen)) => scans.push((height, seen, path.as_path())),
            Ok(Proof::Ledger(ledger)) => ledgers.push((path, ledger)),
            Err(error) => fail(path, error),
        }
    }
    scans.sort_by_key(|(height, ..)| *height);
    // A ledger that was saved at another time has its own folder, whose scans may show more than this one knew.
    let homes = BTreeSet::from_iter(ledgers.iter().filter_map(|(path, _)| path.parent()));
    let mut checked = Vec::new();
    for (path, stated) in ledgers {
        let is_for_it = |scan: &Path| {
            scan.ancestors()
                .find(|it| homes.contains(it))
                .is_none_or(|it| Some(it) == path.parent())
        };
        let all = || scans.iter().map(|(_, seen, path)| (seen, *path));
        let own = ledger::with_set_backs(&stated, all().filter(|it| is_for_it(it.1)));
        // Release 0.5.0 saved no views around a set-back, so its scans are also tried as one run.
        let outcome =
            ledger::check(stated.clone(), own.iter().copied(), &rosters.0).or_else(|error| {
                ledger::check(stated.clone(), own.iter().map(|it| (it.0, 0)), &rosters.0)
                    .or_else(|_| ledger::check(stated, all().map(|it| (it.0, 0)), &rosters.0))
                    .or(Err(error))
            });
        checked.extend(outcome.map_err(|error| fail(path, error)));
    }
    ensure!(failures == 0, "{failures} of {} files are NOT verified", files.len());

    let mut pools = BTreeMap::<&str, [BTreeMap<u64, u128>; 2]>::new();
    // A repeat may cut the same amounts into other legs.
    let claims = BTreeSet::from_iter(grants.iter().flat_map(|(slot, id, legs)| {
        let places = legs
            .iter()
            .flat_map(|leg| (leg.from..=u64::MAX).zip(&leg.amounts).map(|it| (&leg.pool, it)));
        places.filter(|(_, (_, amount))| **amount > 0).map(move |it| (slot, id, it))
    }));
    for (slot, _, (pool, (period, amount))) in claims {
        let [periods, sites] = pools.entry(pool).or_default();
        *periods.entry(period).or_default() += u128::from(*amount);
        *sites.entry((*slot).into()).or_default() += u128::from(*amount);
    }
    let total = |sums: &BTreeMap<_, u128>| sums.values().sum::<u128>();
    if json {
        let pools = pools.iter().map(|(pool, [periods, sites])| {
            json!({"pool": pool, "granted": total(sites), "periods": periods, "sites": sites})
        });
        return print_json(&json!({
            "verified": true, "files": files.len(), "grants": grants.len(), "scans": scans.len(),
            "refusals": refusals, "give_backs": give_backs,
            "pools": Vec::from_iter(pools), "ledgers": Vec::from_iter(checked.iter().map(ledger::to_json)),
        }));
    }
    let mut words = format!("Verified: {} grant(s) and {} scan(s).\n", grants.len(), scans.len());
    words.extend((give_backs > 0).then(|| format!("So are {give_backs} give-back(s).\n")));
    words.extend((refusals > 0).then(|| format!("{refusals} refusal(s) prove nothing.\n")));
    for (pool, [periods, sites]) in &pools {
        let (pool, granted, count) = (escape(pool), total(sites), periods.len());
        words += &format!(
            "Pool {pool}: {granted} granted in {count} period(s), before any give-back.\n"
        );
        words.extend(sites.iter().map(|(slot, amount)| format!("  site {slot}: {amount}\n")));
    }
    words.extend(checked.iter().map(ledger::describe));
    print(words)
}

/// All but the roster and what is hidden, at any depth.
fn files_in(folder: &Path, roster: &Path) -> Result<Vec<PathBuf>> {
    let is_shown = |it: &walkdir::DirEntry| {
        it.depth() == 0 || !it.file_name().as_encoded_bytes().starts_with(b".")
    };
    let walk = walkdir::WalkDir::new(folder).follow_links(true).sort_by_file_name();
    let mut files = Vec::new();
    for entry in walk.into_iter().filter_entry(is_shown) {
        let path = entry?.into_path();
        if path.is_file() && path.canonicalize()? != roster {
            files.push(path);
        }
    }
    Ok(files)
}

fn check(path: &Path, rosters: &Rosters) -> Result<Proof> {
    let saved = load(path)?;
    let text = encoding_rs::UTF_8.decode(&saved).0;
    match receipt::kind_of(&text) {
        Some(Kind::Refusal) => return Ok(Proof::Refusal),
        Some(Kind::Reservation) => {
            return Ok(Proof::Grant(receipt::check(&text, &rosters.0)?.0.act));
        }
        Some(Kind::Bid) => {
            let receipt = receipt::bids::read(&text)?;
            receipt.check(&rosters.0)?;
            return Ok(Proof::Deal(receipt.act));
        }
        None => {}
    }
    if let Ok(ledger) = serde_json::from_str(&text) {
        return Ok(Proof::Ledger(ledger));
    }
    let answer = scan_in(saved, path)?;
    let proof = answer.view.proof.as_ref();
    let roster = rosters.numbered(proof.map_or(0, |it| it.roster));
    let (certificate, ..) = check_scan(&answer, &roster)?;
    let (view, values) = contents(&answer.view, roster.slots())?;
    let path = proof.and_then(|it| decode(it.path.as_ref()?));
    let part = answer.view.chosen.as_ref().zip(path);
    let part = part.map(|(slots, path)| Arc::new(Part { slots: slots.iter().collect(), path }));
    // `contents` gives only the listed slots' bodies, and a snapshot has one for each cell.
    let (mut listed, slots) = (values.into_iter(), view.slots());
    let is_listed = |cell: NodeId| cell as usize >= slots || answer.view.slot(cell).is_some();
    let values = view.cells().map(|(cell, _)| is_listed(cell).then(|| listed.next()).flatten());
    let values = stillframe_core::lattice::Values::of(&view, values.map(Option::unwrap_or_default));
    let snapshot = Snapshot { certificate, view, values, part };
    let seen = Seen::of(roster, &snapshot, None).context("its round is of another roster")?;
    Ok(Proof::Scan(snapshot.height(), seen))
}
