//! H7: a follower that has been a voter shows the later rosters to members that still dial it as one.
//!
//! They were off for its demotion, and may know no site that has kept its vote. They check all that they are shown.
//! A voter that dials from a later roster may have this site as its peer, which [`promotion`](super::promotion) looks into.

use std::collections::HashSet;
use std::io::{Error, Result};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stillframe_core::Roster;
use stillframe_core::crypto::encode;
use stillframe_core::kernel::budget;
use stillframe_core::lattice::Certificate;
use stillframe_core::message::feed::Up;
use stillframe_core::message::guest::{ToGateway, ToGuest};
use stillframe_core::roster::SigningKey;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::frames::{self, PATIENCE};
use crate::transport::Visitor;

/// It attends to so many callers at once, and to each key only once.
const CALLERS_MAX: usize = 16;
/// What each of them is sent, over a long run.
const BYTES_PER_SECOND: u32 = 32 << 10;
/// Many times what a hello, a ping or a first ask takes.
const OPENING_BYTES_MAX: usize = 128 << 10;

#[derive(Clone)]
pub struct Signpost(Arc<Shared>);

struct Shared {
    key: SigningKey,
    /// The first roster has no proof.
    in_force: Mutex<(Arc<Roster>, Option<Certificate>)>,
    callers: Mutex<HashSet<SigningKey>>,
    /// The number of the roster that this site was under when a voter last gave a sign of a later one.
    past: watch::Sender<Option<u32>>,
}

/// A caller that the signpost attends to.
pub struct Call {
    shared: Arc<Shared>,
    caller: SigningKey,
    roster: Arc<Roster>,
    proof: Option<Certificate>,
}

impl Drop for Call {
    fn drop(&mut self) {
        self.shared.callers.lock().remove(&self.caller);
    }
}

impl Signpost {
    /// `key` is this site's.
    pub fn new(key: SigningKey, roster: Arc<Roster>) -> Self {
        let (callers, past) = Default::default();
        Self(Arc::new(Shared { key, in_force: (roster, None).into(), callers, past }))
    }

    pub fn set_in_force(&self, roster: Arc<Roster>, proof: Certificate) {
        *self.0.in_force.lock() = (roster, Some(proof));
    }

    pub fn proof(&self) -> Option<Certificate> {
        self.0.in_force.lock().1.clone()
    }

    /// A voter says that it is past the roster with that number, which is this site's.
    pub fn note_past(&self, number: u32) {
        self.0.past.send_replace(Some(number));
    }

    /// Waits for [`Signpost::note_past`], or for a call that says the same.
    pub async fn await_past(&self, number: u32) {
        self.0.past.subscribe().wait_for(|it| *it == Some(number)).await.ok();
    }

    /// Whether a guest may take this site for a voter.
    pub fn has_voted(&self) -> bool {
        self.0.in_force.lock().0.has_ever_listed(&self.0.key)
    }

    /// `None` unless it has room, and the key has been listed at some time.
    pub fn admit(&self, caller: SigningKey) -> Option<Call> {
        let (roster, proof) = self.0.in_force.lock().clone();
        let is_known = roster.has_ever_listed(&caller) || roster.guest_id(&caller).is_some();
        let mut callers = self.0.callers.lock();
        (is_known && callers.len() < CALLERS_MAX && callers.insert(caller)).then(|| Call {
            shared: self.0.clone(),
            caller,
            roster,
            proof,
        })
    }
}

impl Call {
    /// Its proof, if this site votes in the earlier roster with that number.
    fn proof_for(&self, number: u32) -> Option<&Certificate> {
        let has_voted = self.roster.last_vote_by(&self.shared.key, number) == Some(number);
        self.proof.as_ref().filter(|_| has_voted && number < self.roster.number())
    }

    /// Answers a voter's visit.
    pub async fn answer_voter(
        self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> Result<()> {
        let visitor = Visitor::of(&read_opening(stream).await?, &self.roster);
        let visitor = visitor.ok_or(Error::other("its roster has another history"))?;
        let own = self.roster.number();
        if visitor.number() > own && self.roster.has_ever_listed(&self.caller) {
            self.shared.past.send_replace(Some(own));
        }
        match self.proof_for(visitor.number()).map(|it| visitor.answer(&self.roster, it)) {
            Some(bodies) => self.show(stream, bodies.into()).await,
            None => Err(Error::other("it dialled a voter, and needs no later roster")),
        }
    }

    /// Reads a guest's first message, and gives that back if the guest does not take this site for a voter.
    pub async fn answer_guest(
        self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> Result<Option<ToGateway>> {
        let message = budget::decode(&read_opening(stream).await?)?;
        let theirs = match &message {
            ToGateway::Ask(ask) => Some(ask.roster),
            ToGateway::Feed(Up::Ping { roster, .. }) => Some(*roster),
            _ => None,
        };
        let Some((theirs, proof)) = theirs.and_then(|it| Some((it, self.proof_for(it)?))) else {
            return Ok(Some(message));
        };
        let changes = self.roster.changes()[theirs as usize..].iter();
        let news = changes.map(|it| ToGuest::Change(it.clone().into()));
        let news = news.chain([ToGuest::InForce(proof.clone().into())]);
        let bodies = Vec::from_iter(news.map(|it| encode(&it)));
        self.show(stream, bodies).await.map(|()| None)
    }

    async fn show(
        self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        bodies: Vec<Vec<u8>>,
    ) -> Result<()> {
        let bytes: usize = bodies.iter().map(Vec::len).sum();
        let shown = async {
            for body in bodies {
                stream.write_all(&encode(&body)).await?;
            }
            stream.shutdown().await?;
            // To close with bytes unread would reset the connection, and drop what is still on its way.
            timeout(PATIENCE, tokio::io::copy(stream, &mut tokio::io::sink())).await?.map(drop)
        };
        let paid_for = sleep(Duration::from_secs(bytes as u64) / BYTES_PER_SECOND);
        tokio::join!(shown, paid_for).0
    }
}

async fn read_opening(stream: &mut (impl AsyncRead + Unpin)) -> Result<Vec<u8>> {
    let body = frames::read_body(stream, async |it| it <= OPENING_BYTES_MAX, async |_, _| {});
    timeout(PATIENCE, body).await?
}
