//! A site that has run `stillframe join` waits here until the operator adds it.
//!
//! It knocks at voters as a guest does. They tell it nothing until they list its key, and then send
//! the changes that its file lacks. It checks those against the operator's key, and trusts no one voter
//! that they are in force.

use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use stillframe_config::{Folder, keys, read_roster_and_fate, replace_roster};
use stillframe_core::crypto::Digest;
use stillframe_core::handover::Fate;
use stillframe_core::lattice::Certificate;
use stillframe_core::message::guest::{Ask, Errand, ToGateway, ToGuest};
use stillframe_core::roster::{Member, SigningKey};
use stillframe_core::timing::CHECK_EVERY;
use stillframe_core::{DIAL_EVERY, Roster, UNLISTED_PAUSE_MAX};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsConnector;

use super::doors::{CROWD, Doors};
use super::frames::PATIENCE;
use super::link::{Arrival, Dialler};
use super::routes::Routes;
use crate::metrics::PeerMetrics;
use crate::notify::Notifier;
use crate::transport::Tls;

const STATUS: &str = "waiting for the operator to add this site's public.key to the roster";

type Way<'a> = (&'a TlsConnector, &'a Rc<Routes>);

/// Returns true once the folder's roster lists its key, or false if the process is to stop first.
pub fn await_admission(folder: &Folder) -> Result<bool> {
    if !folder.joining().exists() {
        return Ok(true);
    }
    let (keys, (mut listed, mut fate)) =
        (keys::read_secret(&folder.secret_key())?, read_roster_and_fate(&folder.roster())?);
    let key = keys.public().signing;
    if !lists(&listed, &key) {
        // Later changes in the file may have been withdrawn.
        let known = listed.earlier(fate.in_force()).unwrap_or(listed);
        let tls = Tls::new(&known, &keys)?.client.into();
        let routes = Rc::new(Routes::new(folder.addresses()));
        let is_listed = |it: &Roster| lists(it, &key);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let admitted = tokio::task::LocalSet::new().block_on(&runtime, async {
            let interruption = crate::interruption()?;
            // There is nothing to reload yet. The handler stays for the life of the process.
            let _reloads = signal(SignalKind::hangup())?;
            tracing::info!("{STATUS}");
            anyhow::Ok(tokio::select! {
                admitted = knock_until_shown(&known, &is_listed, (&tls, &routes)) => Some(admitted),
                () = interruption => None,
                () = feed_watchdog() => None,
            })
        })?;
        runtime.shutdown_background();
        let Some((roster, certificate)) = admitted else { return Ok(false) };
        fate = Fate { certificate: certificate.or(fate.certificate), ..Fate::default() };
        replace_roster(&folder.roster(), &roster, &fate)?;
        listed = roster;
    }
    // A site that has started ahead waits again if it is given the file that withdraws its change.
    if lists(&listed.earlier(fate.in_force()).unwrap_or(listed), &key) {
        std::fs::remove_file(folder.joining())?;
    }
    Ok(true)
}

fn lists(roster: &Roster, key: &SigningKey) -> bool {
    roster.has_ever_listed(key) || roster.guest_id(key).is_some()
}

async fn feed_watchdog() {
    let mut notifier = Notifier::start();
    loop {
        notifier.report(STATUS, true);
        sleep(CHECK_EVERY).await;
    }
}

/// Returns a roster that `is_awaited`, with its certificate if it has one yet.
///
/// It may be unable to make one without this site, so the hand-over to it will do as well (H9). So will
/// the word of more than f voters of the roster before it, which is how a pair invites its new site (H4).
pub(super) async fn knock_until_shown(
    known: &Roster,
    is_awaited: &dyn Fn(&Roster) -> bool,
    way: Way<'_>,
) -> (Roster, Option<Certificate>) {
    let (mut doors, draw) = (Doors::default(), || u64::from_le_bytes(keys::random()));
    doors.learn(known, draw);
    let knock = async |voter: Member| {
        let mut under = None;
        let news = ask(known, voter.clone(), way, &mut under).await;
        (voter, under, news.filter(|(roster, _)| is_awaited(roster)))
    };
    let (mut knocks, mut shown) = (FuturesUnordered::new(), HashMap::new());
    let (mut turn_at, mut gap) = (Instant::now(), Duration::ZERO);
    loop {
        let room = CROWD.saturating_sub(knocks.len());
        knocks.extend(std::iter::from_fn(|| doors.take_urgent()).take(room).map(&knock));
        let (voter, under, news) = tokio::select! {
            Some(ended) = knocks.next() => ended,
            () = sleep_until(turn_at) => {
                knocks.extend(doors.take_turn().into_iter().map(&knock));
                gap = UNLISTED_PAUSE_MAX.min(gap + DIAL_EVERY);
                turn_at = Instant::now() + gap;
                continue;
            }
        };
        let witness = voter.keys.signing;
        doors.put_back(voter, under);
        let Some((roster, certificate)) = news else { continue };
        // The voters of this site's file may all have left, and then only their heirs have a certificate.
        doors.learn(&roster, draw);
        if shown.insert(witness, roster.digest()).is_none() {
            // The fleet may be waiting for this site.
            doors.hurry();
        }
        if certificate.proves(&roster) {
            return (roster, Some(certificate));
        } else if has_begun(&roster, &certificate, &shown) {
            return (roster, None);
        }
    }
}

/// Whether `offered` is the hand-over to `roster`, or over f voters of the one before it have `shown` it.
fn has_begun(roster: &Roster, offered: &Certificate, shown: &HashMap<SigningKey, Digest>) -> bool {
    let Some(last) = roster.previous() else { return false };
    let voters = last.voters().iter().flat_map(|id| last.keys(id));
    let witnesses = voters.filter(|it| shown.get(&it.signing) == Some(&roster.digest()));
    witnesses.count() > last.faults() || offered.is_hand_over_to(roster)
}

/// The roster that `voter` says it is under, if it will say, and what it offers as proof.
/// If it answers at all, `under` gets the number that it names, or else 0.
async fn ask(
    known: &Roster,
    voter: Member,
    (tls, routes): Way<'_>,
    under: &mut Option<u32>,
) -> Option<(Roster, Certificate)> {
    let (arrivals, mut arrived) = mpsc::channel(1);
    let dialler = Dialler {
        knock: stillframe_core::message::guest::KNOCK,
        tls: tls.clone(),
        arrivals,
        pace: None,
        metrics: PeerMetrics::new(&mut Default::default()),
        routes: routes.clone(),
    };
    let link = Rc::new(dialler).dial(0, voter);
    let (number, height, slots, held, marked) = Default::default();
    let ask = Ask {
        number,
        roster: known.number(),
        errand: Errand::Watch(height),
        slots: Some(slots),
        held,
        marked,
    };
    link.send(ToGateway::Ask(ask.into()));
    let mut roster = known.follow(&[]).ok()?;
    loop {
        let message = match timeout(PATIENCE, arrived.recv()).await.ok()??.1 {
            Arrival::Opened | Arrival::PartOfChange(_) | Arrival::Part => {
                *under = Some(0);
                continue;
            }
            Arrival::Message(message) => message,
            Arrival::Long(_) | Arrival::Closed => return None,
        };
        match message {
            ToGuest::Change(change) if change.change.number <= known.number() => {}
            ToGuest::Change(change) => roster = roster.follow(&[*change]).ok()?,
            ToGuest::InForce(certificate) => return Some((roster, *certificate)),
            ToGuest::Unlisted(number) => {
                *under = Some(number);
                return None;
            }
            _ => return None,
        }
    }
}

#[test]
fn a_site_starts_on_a_hand_over_or_on_the_word_of_more_than_f() {
    use stillframe_core::Snapshot;
    use stillframe_core::crypto::{SecretKeys, Statement};
    use stillframe_core::lattice::Ballot;
    use stillframe_core::roster::{Change, Edit};

    let (first, keys) = Roster::stand_in(4, 1);
    let site = Roster::stand_in(5, 1).0.listing().members[4].clone();
    let change = Change {
        number: 1,
        previous: first.digest(),
        faults: 1,
        edits: vec![Edit::Add(site)].into(),
    };
    let next = first.follow(&[change.sign(&SecretKeys::from_seed(&[0; 32]))]).unwrap();
    let genesis = Snapshot::genesis(&first).certificate;
    let ballot = Ballot { successor: Some(next.digest()), ..genesis.ballot };
    let topic = Statement::Vote(&ballot).topic(&first);
    let starts = |signers, words: &[(u32, &Roster)]| {
        let shares = Vec::from_iter((0..signers).zip(&keys).map(|(id, it)| it.share(id, topic)));
        let shown = words.iter().map(|(id, it)| (next.keys(*id).unwrap().signing, it.digest()));
        let offered = Certificate { ballot, votes: first.add_up(shares.iter()) };
        has_begun(&next, &offered, &shown.collect())
    };
    assert!(starts(3, &[]) && starts(1, &[(0, &next), (1, &next)]));
    assert!(!starts(2, &[(0, &next)]), "one voter is believed");
    assert!(!starts(1, &[(0, &next), (1, &first)]), "a word for another roster counts");
    assert!(!starts(1, &[(0, &next), (4, &next)]), "a new site's word counts");
}
