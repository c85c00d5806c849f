//! Makes one site's calls: by HTTP, or directly at a home in this process.

use std::time::Duration;

use anyhow::Result;
use stillframe_client::{Choice, Client, Error, Format, Scanner, Slot, View};
use stillframe_core::members::Members;
use stillframe_core::{NodeId, Snapshot};
use stillframe_history::{Outcome, Seq};
use stillframe_node::{Answer, LightSite};
use url::Url;

use super::connect;
use crate::workload::{Scans, Workload};

#[derive(Clone)]
pub(super) enum Endpoint {
    Node(Url),
    Home(LightSite),
}

pub(super) enum Caller {
    /// The scanner is present if scans ask only for the slots that changed.
    Node(Box<(Client, Option<Scanner>)>),
    /// Its slots are a list, since a set takes a bit for each slot of the fleet.
    Home { site: LightSite, slots: Vec<NodeId>, timeout: Duration },
}

pub(super) struct Saved {
    pub seq: Seq,
    pub superseded: bool,
    /// That of an update-then-scan.
    pub view: Option<View>,
}

pub(super) struct Failure {
    /// What it means for an update.
    pub outcome: Outcome,
    pub cause: String,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let is_unknown = matches!(error, Error::OutcomeUnknown { .. });
        let outcome = if is_unknown { Outcome::Unknown } else { Outcome::Refused };
        Self { outcome, cause: error.to_string() }
    }
}

/// The `chosen` slots as a node's server would send them.
pub(super) fn view_of(snapshot: &Snapshot, chosen: &Members) -> View {
    let slot = |slot| Slot {
        slot,
        seq: snapshot.view.version(slot).seq,
        value: snapshot.value(slot).map(|it| it.to_vec().into()),
        void: snapshot.is_void(slot),
        ..Slot::default()
    };
    // The checker then finds the view malformed.
    let listed = chosen.iter().filter(|_| snapshot.has(Some(chosen)));
    let (chosen, slots) = (Some(chosen.iter().collect()), listed.map(slot).collect());
    View { round: snapshot.round(), chosen, slots, ..View::default() }
}

async fn within(
    timeout: Duration,
    call: impl Future<Output = Option<Answer>>,
) -> Result<Answer, Failure> {
    let failure = |cause: &str| Failure { outcome: Outcome::Unknown, cause: cause.into() };
    let answer = tokio::time::timeout(timeout, call).await.map_err(|_| failure("it timed out"))?;
    answer.ok_or_else(|| failure("the home has stopped"))
}

impl Caller {
    pub fn new(endpoint: &Endpoint, workload: &Workload, choice: Option<Choice>) -> Result<Self> {
        let timeout = Duration::from_millis(workload.timeout_ms.into());
        let url = match endpoint {
            Endpoint::Node(url) => url,
            Endpoint::Home(site) => {
                let slots = choice.iter().flat_map(Choice::iter).collect();
                return Ok(Self::Home { site: site.clone(), slots, timeout });
            }
        };
        let format = if workload.scans == Scans::Json { Format::Json } else { Format::Cbor };
        let client = connect(url)?.with_timeout(timeout).with_format(format);
        let client = client.with_values_ahead(workload.scans == Scans::Ahead);
        let client = choice.into_iter().fold(client, Client::with_slots);
        let scanner = (workload.scans == Scans::Changed).then(|| client.scanner());
        Ok(Self::Node((client, scanner).into()))
    }

    pub async fn update(&self, value: Vec<u8>, then_scan: bool) -> Result<Saved, Failure> {
        let (client, scanner) = match self {
            Self::Node(node) => &**node,
            Self::Home { site, slots, timeout } => {
                let slots = Members::from_iter(slots.iter().copied().filter(|_| then_scan));
                let answer = within(*timeout, site.update(value.into(), slots.clone())).await?;
                let (seq, superseded) = answer.saved.unwrap_or_default();
                let view = then_scan.then(|| view_of(&answer.snapshot, &slots));
                return Ok(Saved { seq, superseded, view });
            }
        };
        // A client's futures take kilobytes, and a home has no use for them.
        let (ack, view) = Box::pin(async {
            match scanner {
                _ if !then_scan => client.update(value).await.map(|ack| (ack, None)),
                Some(it) => it.update_then_scan(value).await.map(|(ack, view)| (ack, Some(view))),
                None => client.update_then_scan(value).await.map(|(ack, view)| (ack, Some(view))),
            }
        })
        .await?;
        Ok(Saved { seq: ack.seq, superseded: ack.superseded, view })
    }

    pub async fn scan(&self) -> Result<View, Failure> {
        match self {
            Self::Node(node) => match &**node {
                (_, Some(scanner)) => Ok(Box::pin(scanner.scan()).await?),
                (client, None) => Ok(Box::pin(client.scan()).await?),
            },
            Self::Home { site, slots, timeout } => {
                let slots = Members::from_iter(slots.iter().copied());
                Ok(view_of(&within(*timeout, site.scan(slots.clone())).await?.snapshot, &slots))
            }
        }
    }
}
