//! Hands a node the changes that its cluster lacks, one at a time.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use stillframe_cli::{Connection, note, say};
use stillframe_client::{Client, Error, Status};
use stillframe_config::{note_refused, note_submitted, parse_certificate, read_roster};
use stillframe_core::Roster;
use stillframe_core::crypto::encode;
use stillframe_core::ids::NARROW_SLOTS;
use stillframe_core::roster::{
    Edit, FIRST_WIRE_VERSION, SMALL_CHANGE_BYTES_MAX, SignedChange, number_at,
};
use stillframe_core::timing::ANSWER_WAIT_MAX;

use super::signed::Signed;
use super::{File, Operator, bulk, idle_guests, names, sales, version};

#[derive(clap::Args)]
#[group(id = "submit")]
pub struct Args {
    #[command(flatten)]
    operator: Operator,
    #[command(flatten)]
    connection: Connection,
    /// Submit a --free-from, or an old pool's --calendar or --open-until, although the fleet's sales do not
    /// bear it out. If it is wrong, power can be sold twice
    #[arg(long)]
    trust_free_from: bool,
    /// Submit a large change, or grow past 16,384 slots, though guests that run an older release are connected. They then get no answers
    #[arg(long)]
    leave_guests: bool,
}

/// The checks that a submission goes without.
#[derive(Clone, Copy, Default)]
pub struct Waived {
    /// The voters have just been asked about the wire version of the roster with this number.
    pub asked: Option<u32>,
    pub word: bool,
    pub old_guests: bool,
}

pub async fn run(
    Args { operator, connection, trust_free_from, leave_guests }: &Args,
) -> Result<()> {
    all(
        operator,
        connection,
        Waived { asked: None, word: *trust_free_from, old_guests: *leave_guests },
    )
    .await
}

pub async fn all(operator: &Operator, connection: &Connection, waived: Waived) -> Result<()> {
    let (file, roster) = (&operator.file, read_roster(&operator.file.roster)?);
    let last = roster.changes().len().checked_sub(1).with_context(|| {
        format!("{} holds only the first roster, which is never submitted", file.roster.display())
    })?;
    let client = operator.client(connection, &roster).await?;
    // The node is always shown the last one, so that it can say why that is not the one in force.
    let Status { roster: in_force, hidden, .. } = client.status().await?;
    let first = last.min(in_force as usize);
    if !waived.old_guests {
        check_growth(&roster, &client).await?;
    }
    let waived = Waived { old_guests: true, ..waived };
    for signed in &roster.changes()[first..] {
        let number = signed.change.number;
        let next = roster.earlier(number).expect("it leads to the file's last");
        // The change before may have replaced the operator's key.
        let client = operator.client(connection, &roster).await?;
        // The voters first wait for each other to have it.
        let spreading = ANSWER_WAIT_MAX * u32::from(is_large(signed));
        let (client, began) =
            (client.with_timeout(connection.timeout() + spreading), Instant::now());
        let status = one(operator, &next, &client, waived).await?;
        if connection.json {
            say!("{}", serde_json::to_string(&status)?);
        } else {
            // Not the summary: for a second, the node has heard too few members under the new roster.
            say!("Roster {number} is in force.");
        }
        // Followers fetch a change only now, and on thinner links than the voters did.
        if is_large(signed) && bulk::is_spread_widely(&next) && number < roster.number() {
            tokio::time::sleep(began.elapsed().min(ANSWER_WAIT_MAX)).await;
        }
    }
    if let Some(before) = roster.earlier(first as u32).filter(|_| !connection.json) {
        // The change may have replaced the operator's key, and is in force all the same.
        let client = async || operator.client(connection, &roster).await.ok();
        sales::report_oversold(&before, &roster, client).await;
    }
    idle_guests::await_them(&roster, first as u32 + 1, &hidden, &operator.key_path(), connection)
        .await;
    Ok(())
}

/// Submits the last change of `next`, and notes in the file what came of that.
pub async fn one(
    operator: &Operator,
    next: &Roster,
    client: &Client,
    waived: Waived,
) -> Result<Status> {
    let (number, signed) =
        (next.number(), next.changes().last().context("the first roster is never submitted")?);
    let path = &operator.file.roster;
    // No other command may submit it between this one's notes.
    let signer = Operator { file: File { roster: path.into() }, operator_key: None };
    let _turn = noted(signer.take_turn());
    let is_first_try = noted(note_submitted(path, next, None));
    if let Err(error) = check(next, client, waived, is_first_try).await {
        if is_first_try {
            noted(note_refused(path, next));
        }
        return Err(error);
    }
    let outcome = client.submit_roster(encode(signed)).await;
    // A 409 may be for a change that came into force long ago.
    let is_behind = outcome.is_err() && client.status().await.is_ok_and(|it| it.roster < number);
    let is_restart = matches!(signed.change.edits[..], [Edit::Restart { .. }, ..]);
    let is_refusal =
        |status| matches!(status, 400..=499 | 503) && (status != 409 || is_behind && !is_restart);
    // Sites that need the file take only one that says that the change may be in force.
    if let Err(Error::Refused { status, code, .. }) = &outcome
        && is_first_try
        && is_refusal(*status)
        && code != stillframe_client::wire::NEEDS_ROSTER_FILE
    {
        noted(note_refused(path, next));
    }
    let status = outcome?;
    Signed::after_digest(signed.change.previous, &operator.key_path()).touch();
    let certificate = status.certificate.as_deref().and_then(parse_certificate);
    // Another change may have followed at once.
    if let Some(certificate) = certificate.filter(|it| number_at(it.ballot.round) == number) {
        ensure!(certificate.proves(next), "the node's certificate is not of this roster {number}");
        noted(note_submitted(path, next, Some(&certificate)));
    }
    Ok(status)
}

async fn check(next: &Roster, client: &Client, waived: Waived, is_first_try: bool) -> Result<()> {
    if waived.asked != Some(next.number()) {
        check_switch(next, client).await?;
    }
    if !waived.old_guests {
        check_growth(next, client).await?;
    }
    if waived.word { Ok(()) } else { sales::check_word(next, client, is_first_try).await }
}

/// H13: a switch of the wire version may have been signed long ago, and voters may have gone back since.
async fn check_switch(next: &Roster, client: &Client) -> Result<()> {
    let (number, version) = (next.number(), next.wire_version());
    let mut edits = next.changes().last().into_iter().flat_map(|it| &it.change.edits);
    if !edits.any(|it| matches!(it, Edit::Version(_))) || client.status().await?.roster >= number {
        return Ok(());
    }
    let asked = async {
        ensure!(version != FIRST_WIRE_VERSION, "the way back must wait for the sites' claims");
        version::ask_voters(next, version, None, client).await.map(drop)
    };
    asked.await.with_context(|| {
        format!(
            "roster {number} would put wire version {version} in force. Run `stillframe roster \
             version {version}` to go on with that, or `stillframe roster withdraw` to call it off"
        )
    })
}

fn is_large(change: &SignedChange) -> bool {
    encode(change).len() > SMALL_CHANGE_BYTES_MAX
}

/// Whether a guest of release 0.4.1 may be unable to read it.
fn needs_version_9(signed: &SignedChange) -> bool {
    is_large(signed)
        || signed.change.edits.iter().any(|it| matches!(it, Edit::Amend(_) | Edit::Labels(_)))
}

/// H16: a guest of release 0.4.1 cannot follow a wide slot, nor some large changes. It may have been left behind at the
/// switch to version 9, or have been off then. Once stranded it keeps no connection, so ask before the first change.
async fn check_growth(last: &Roster, client: &Client) -> Result<()> {
    if last.slots() <= NARROW_SLOTS && !last.changes().iter().any(needs_version_9) {
        return Ok(());
    }
    let Status { roster: number, slots, .. } = client.status().await?;
    let strands = slots <= NARROW_SLOTS && last.slots() > NARROW_SLOTS
        || last.changes().iter().skip(number as usize).any(needs_version_9);
    let Some(in_force) = strands.then(|| last.earlier(number)).flatten() else { return Ok(()) };
    let old = version::old_guests(&in_force, client).await?;
    ensure!(
        old.is_empty(),
        "these guests may be unable to follow so large a roster, says a voter: {}. Upgrade them first, or run \
         `stillframe roster submit --leave-guests`. Nothing was submitted",
        names::some_of(&in_force, &old)
    );
    Ok(())
}

/// The file may be on a medium that is read-only.
fn noted<T: Default>(outcome: Result<T>) -> T {
    outcome.unwrap_or_else(|error| {
        note!("warning: this copy will not be current, so give sites a member's: {error:#}");
        T::default()
    })
}
