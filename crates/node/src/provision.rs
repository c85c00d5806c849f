//! Makes nodes' folders and rosters.

use std::collections::HashSet;
use std::fmt::Write;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use stillframe_config::hosts::{Host, Place};
use stillframe_config::keys::{create_secret, random, read_secret};
use stillframe_config::{
    Config, Folder, OPERATOR_KEY_FILE, ROSTER_FILE, SECRET_KEY_FILE, read_proof, read_roster,
    replace_text, write_roster,
};
use stillframe_core::crypto::{PublicKeys, SecretKeys};
use stillframe_core::handover::{Note, RestartError, restart_record};
use stillframe_core::lattice::Equivocation;
use stillframe_core::message::WIRE_VERSION;
use stillframe_core::roster::labels::{LABELS_MAX, REGION, is_label};
use stillframe_core::roster::pools::PoolEdit;
use stillframe_core::roster::{
    Edit, Follower, GuestEdit, GuestKeys, Limits, Listing, Location, Member, most_faults,
};
use stillframe_core::{Node, Roster, Salvage};
use stillframe_kernel::Kernel;
use stillframe_store::format::Identity;
use stillframe_store::{Held, Locked, Log};

use crate::disk::format_under;
use crate::evidence;
use crate::old_log::{self, Records};
use crate::staging::{Stage, TABLE_FILE, paths};
use crate::usage::{Unused, Usage, mark_if_unused, unused_under};

/// Makes a folder with new keys, for a member of a cluster that may have no roster yet. It keeps
/// any settings that are there.
pub fn create_member(folder: &Folder, api_listen: SocketAddr) -> Result<()> {
    let files = |it: &Folder| [it.secret_key(), it.public_key(), it.data()];
    let stage = Stage::take(&folder.0, SECRET_KEY_FILE)?;
    if stage.resume(|_| Ok(files(&Folder(PathBuf::new())).into()))? {
        return Ok(());
    }
    for path in files(folder) {
        let shown = path.display();
        ensure!(path.symlink_metadata().is_err(), "{shown} exists, and will not be overwritten");
    }
    stage.fill(|dir| {
        let aside = Folder(dir.into());
        create_in(Identity::NO_CLUSTER, &aside, api_listen)?;
        if folder.settings().symlink_metadata().is_ok() {
            fs::remove_file(aside.settings())?;
        }
        Ok(())
    })
}

fn create_in(cluster: [u8; 16], folder: &Folder, api_listen: SocketAddr) -> Result<PublicKeys> {
    let keys = folder.create(api_listen)?;
    // R12: a key that has never voted has a sound disk.
    let identity = Identity { cluster, member: keys.signing };
    let permit = Usage::of(folder, &read_secret(&folder.secret_key())?).permit();
    Log::create(Locked::take(&folder.data())?, identity, &[&Node::first_record(), &permit])?;
    Ok(keys)
}

/// Takes the operator's word that no node has used the folder's log or a copy of it, until this
/// machine next boots. False if a node has written to that log. `again` drops the machine's own note.
pub fn permit_first_start(folder: &Folder, roster: &Roster, again: bool) -> Result<bool> {
    let (keys, shown) = (read_secret(&folder.secret_key())?, folder.0.display());
    let identity = Identity { cluster: roster.listing().cluster, member: keys.public().signing };
    let data = Locked::take(&folder.data())?;
    // A log of `keygen`'s stays fit for any cluster.
    let (identity, version, records) = match data.read(identity)? {
        Held::Whole(mut found) if !found.records.is_empty() => {
            mark_if_unused(&mut found);
            (found.header.identity, found.version, found.records)
        }
        _ => bail!(
            "{shown} was not changed, for its data/ lacks the log that `keygen`, `init` or `roster \
             begin` made: put that there. Without it, a node catches up from a fleet that serves"
        ),
    };
    let Some(unused) = Unused::of(&records) else { return Ok(false) };
    let usage = Usage::of(folder, &keys);
    if again {
        usage.forget(&unused)?;
    }
    ensure!(
        !usage.has_outlived(&unused)?,
        "{shown} was not changed, for its key has been in use since its log was made. If a volume \
         belongs there, mount it"
    );
    usage.check_permit()?;
    Log::create(data.in_format(version), identity, &unused.with(&usage.permit())).map(|_| true)
}

/// R12: takes the operator's word that a stopped node may vote from its log, though that may be a
/// copy. The word does not pass to copies of this log. False if no node has written a whole log there.
/// It fails if the folder disproves that word.
pub fn trust_copy(config: &Config) -> Result<bool> {
    let (identity, data) = (identity_of(config), Locked::take(&config.folder.data())?);
    let Held::Whole(mut found) = data.read(identity)? else { return Ok(false) };
    mark_if_unused(&mut found);
    if found.records.is_empty() || Unused::of(&found.records).is_some() {
        return Ok(false);
    }
    let usage = Usage::of(&config.folder, &config.keys);
    ensure!(
        !data.is_outdated(&found) && !usage.has_left_roster_of(&found.records)?,
        "{} was not changed, for it shows that a node has run since this copy was made, so the copy \
         may lack acknowledged updates. Start the node, and it will catch up from a quorum of the \
         others. If there can be none, put the newest copy in an empty data/, or restart the \
         cluster: see `stillframe roster restart --help`",
        config.folder.0.display()
    );
    found.records.push(Kernel::trusted_record());
    let records = Vec::from_iter(found.records.iter().map(Vec::as_slice));
    Log::create(data.in_format(found.version), identity, &records).map(|_| true)
}

fn identity_of(config: &Config) -> Identity {
    Identity { cluster: config.roster.listing().cluster, member: config.keys.public().signing }
}

/// H8: replaces a stopped node's data with the view that its roster restarts from. False if the
/// node has been under that roster already, and keeps its data.
pub fn begin_restart(config: &Config, from: &Salvage) -> Result<bool> {
    let (folder, roster) = (&config.folder, &config.roster);
    let identity = identity_of(config);
    let data = Locked::take(&folder.data())?;
    let mut held = data.read(identity)?;
    let records = old_log::take_records(&mut held);
    let record = first_record(folder, roster, &config.keys.public(), from, records)?;
    let Some(record) = record else { return Ok(false) };
    begin(&Usage::of(folder, &config.keys), roster, identity, (data, held), &record)
}

/// H18: gives a follower the sound log of a voter that has signed nothing under `first`, unless its key has been used
/// there or under a roster up to `last`.
pub(crate) fn begin_promotion(
    folder: &Folder,
    keys: &SecretKeys,
    first: &Roster,
    last: &Roster,
) -> Result<()> {
    let identity = Identity { cluster: first.listing().cluster, member: keys.public().signing };
    let (data, usage) = (Locked::take(&folder.data())?, Usage::of(folder, keys));
    let mut held = data.read(identity)?;
    if usage.has_been_under(first.number(), last)? {
        return Ok(());
    }
    if let Held::Whole(found) = &held
        && found.records.first().is_some_and(|it| Kernel::roster_number_in(it) >= first.number())
    {
        if Unused::of(&found.records).is_none() {
            return Ok(());
        }
        // An earlier try has made it, perhaps for another boot.
        held = Held::Nothing;
    }
    begin(&usage, first, identity, (data, held), &Kernel::promotion_record(first)).map(drop)
}

/// Puts the log that begins with `record` in place of what is `held`. False if the key has been used under `roster`.
fn begin(
    usage: &Usage,
    roster: &Roster,
    identity: Identity,
    (data, held): (Locked, Held),
    record: &[u8],
) -> Result<bool> {
    if usage.has_begun(roster)? {
        return Ok(false);
    }
    match held {
        Held::Whole(_) => data.keep_before_restart()?,
        Held::Damaged(..) => _ = data.set_aside()?,
        Held::Nothing => {}
    }
    let records = [record, &unused_under(roster.digest()), &usage.permit()];
    Log::create(data.in_format(format_under(roster.wire_version())), identity, &records)
        .map(|_| true)
}

/// H8: the checks of [`begin_restart`], for a site that has no vote in `roster` but may have kept a log.
pub fn check_restart(
    folder: &Folder,
    roster: &Arc<Roster>,
    keys: &PublicKeys,
    from: &Salvage,
) -> Result<()> {
    first_record(folder, roster, keys, from, old_log::read(folder, roster, keys)?).map(drop)
}

/// `None` if the site has been under that restart already.
fn first_record(
    folder: &Folder,
    roster: &Arc<Roster>,
    keys: &PublicKeys,
    from: &Salvage,
    records: Records,
) -> Result<Option<Vec<u8>>> {
    let proof = read_proof(folder).and_then(Note::into_proof);
    let cause = match restart_record(roster, keys, from, records, proof) {
        Ok(record) => return Ok(Some(record)),
        Err(RestartError::Begun) => return Ok(None),
        Err(RestartError::Later(slots)) => &format!(
            "it holds updates of {} slot(s) that the restart lacks, such as {:?}. Stop every site \
             that has begun, or this node would follow them and drop those updates. Then start it. \
             If the fleet then serves under its old roster, `roster withdraw` calls the restart \
             off. If it is down, salvage this node too, and sign a second restart from all the \
             files. To give those updates up, move its data/ away",
            slots.len(),
            Vec::from_iter(slots.iter().take(10))
        ),
        Err(RestartError::NoRestart) => {
            "its roster.toml does not end in a restart: copy in the one that `roster restart` wrote"
        }
        Err(RestartError::OtherView) => {
            "the restart begins from another view: give the file that `roster restart` named"
        }
        Err(RestartError::Rival) => {
            "it has been under a roster that its roster.toml lacks: sign the restart on the newest \
             file that any site has"
        }
    };
    bail!("{} was not changed, for {cause}", folder.0.display())
}

/// R5: gives a stopped node these proofs of equivocation, beside its own.
pub fn keep_evidence<'a>(
    folder: &Folder,
    proofs: impl IntoIterator<Item = &'a Equivocation>,
) -> Result<()> {
    let _lock = Locked::take(&folder.data())?;
    evidence::add(&folder.data(), proofs)
}

/// A new cluster's roster, which only `operator` can change.
pub fn assemble(
    members: Vec<Member>,
    followers: Vec<Follower>,
    operator: &SecretKeys,
) -> Result<Roster> {
    let follow = (!followers.is_empty()).then_some(GuestEdit::Follow(followers));
    assemble_as(random(), members, Vec::from_iter(follow), operator)
}

/// The pools, the labels and the wire version of a new cluster with these sites.
pub fn founding(sites: &[Place], mut pools: Vec<PoolEdit>) -> Vec<Edit> {
    for edit in &mut pools {
        if let PoolEdit::Set(terms) = edit {
            terms.rate((0..).zip(sites.iter().map(|site| &site.ratings)));
        }
    }
    let labels = (0..).zip(sites).filter_map(|(slot, site)| site.label(slot));
    pools.into_iter().map(Edit::Pool).chain(labels).chain([Edit::Version(WIRE_VERSION)]).collect()
}

fn assemble_as(
    cluster: [u8; 16],
    members: Vec<Member>,
    guests: Vec<GuestEdit>,
    operator: &SecretKeys,
) -> Result<Roster> {
    let listing = Listing {
        cluster,
        number: 0,
        faults: most_faults(members.len()),
        members: members.into(),
        guests,
    };
    Ok(Roster::new(listing, Some(operator.public().signing))?)
}

/// How many of a new cluster's places, the last ones, are for members that do not vote.
#[derive(Clone, Copy, Default)]
pub struct Guests {
    pub followers: usize,
    /// They come after the followers, and before the observers.
    pub light: usize,
    pub observers: usize,
}

/// Makes a whole cluster in `dir`: its roster and operator key, a folder for each node, and `nodes.csv`, which says
/// where each folder belongs.
pub fn create_cluster(
    dir: &Path,
    places: &[Place],
    guests: Guests,
    api_port: u16,
    pools: Vec<PoolEdit>,
) -> Result<Roster> {
    let listening = &places[..places.len() - guests.light - guests.observers];
    let apis = places.iter().map(|place| place.api(api_port)).collect::<Result<Vec<_>>>()?;
    let peers: HashSet<_> =
        listening.iter().map(|at| (&at.address.host, at.address.port)).collect();
    let mut table = String::from("folder,host,peer_port,api\n");
    for (slot, (Place { address, .. }, api)) in places.iter().zip(&apis).enumerate() {
        ensure!(
            !peers.contains(&(&address.host, api.port())),
            "port {} on {} would serve both clients and peers: move --api-port or --peer-port",
            api.port(),
            address.host
        );
        let peer_port =
            if slot < listening.len() { address.port.to_string() } else { String::new() };
        writeln!(table, "node-{slot},{},{peer_port},{api}", address.host)?;
    }

    let stage = Stage::take(dir, ROSTER_FILE)?;
    let nodes = |roster: Roster| roster.slots() + roster.observers();
    let needed = |roster: &Path| Ok(paths("".as_ref(), nodes(read_roster(roster)?)).collect());
    // An earlier run may have been stopped as it moved this very cluster into place.
    if stage.resume(needed)? && fs::read_to_string(dir.join(TABLE_FILE)).is_ok_and(|it| it == table)
    {
        return read_roster(&dir.join(ROSTER_FILE));
    }
    for path in paths(dir, places.len()) {
        ensure!(
            path.symlink_metadata().is_err(),
            "{} already exists, and a cluster is never overwritten: choose another folder",
            path.display()
        );
    }
    stage.fill(|dir| {
        replace_text(&dir.join(TABLE_FILE), &table)?;
        let mut sites = places[..places.len() - guests.observers].to_vec();
        let unnamed = Host::loopback(0).region;
        for Place { region, labels, .. } in &mut sites[listening.len()..] {
            if *region != unnamed && is_label(region) && labels.len() < LABELS_MAX {
                labels.insert(REGION.into(), region.clone());
            }
        }
        create_members(dir, listening, guests, &apis, founding(&sites, pools))
    })
}

/// Each folder takes several syncs, so thousands are made side by side, and share them.
fn create_guests(folders: &[Folder], apis: &[SocketAddr]) -> Result<Vec<GuestKeys>> {
    let each = folders.len().div_ceil(32).max(1);
    let create = |(folders, apis): (&[Folder], &[SocketAddr])| {
        Vec::from_iter(folders.iter().zip(apis).map(|(it, api)| Ok((&it.create(*api)?).into())))
    };
    std::thread::scope(|scope| {
        let shares = folders.chunks(each).zip(apis.chunks(each));
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(move || create(share))));
        threads.into_iter().flat_map(|it| it.join().expect("a panic ends the process")).collect()
    })
}

fn create_members(
    dir: &Path,
    places: &[Place],
    guests: Guests,
    apis: &[SocketAddr],
    founding: Vec<Edit>,
) -> Result<Roster> {
    let folders: Vec<_> = (0..apis.len()).map(|slot| Folder::of(dir, slot)).collect();
    let (roster_path, key_path) = (dir.join(ROSTER_FILE), dir.join(OPERATOR_KEY_FILE));
    let (cluster, (places, followers)) =
        (random(), places.split_at(places.len() - guests.followers));
    let keys = folders.iter().zip(apis).map(|(folder, api)| create_in(cluster, folder, *api));
    let members = places.iter().zip(keys).map(|(place, keys)| Ok(place.member(keys?)));
    let members = members.collect::<Result<_>>()?;
    let keys = create_guests(&folders[places.len()..], &apis[places.len()..])?;
    let follower = |(place, keys): (&Place, &GuestKeys)| {
        let (address, region) = (place.address.to_string(), place.region.clone());
        Follower { keys: *keys, location: Location { address, region } }
    };
    let followers = Vec::from_iter(followers.iter().zip(&keys).map(follower));
    let (light, observers) = keys[guests.followers..].split_at(guests.light);
    let kinds = [(light, Some(Limits::default())), (observers, None)].into_iter();
    let kinds = kinds.filter(|(keys, _)| !keys.is_empty());
    let admitted = kinds.map(|(keys, limits)| GuestEdit::Admit(keys.into(), limits));
    let follow = (!followers.is_empty()).then_some(GuestEdit::Follow(followers));
    let edits = follow.into_iter().chain(admitted).collect();
    let operator = create_secret(&key_path)?;
    let roster = assemble_as(cluster, members, edits, &operator)?.founded(founding, &operator)?;
    write_roster(&roster_path, &roster)?;
    for folder in &folders {
        // Some file systems have no links.
        folder.link_roster(&roster_path).or_else(|_| write_roster(&folder.roster(), &roster))?;
        folder.note_checked(&roster);
    }
    Ok(roster)
}
