//! The lies between guests and their gateways, told by real processes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use stillframe_config::{Config, Loaded};
use stillframe_core::message::guest::{Errand, ToGateway, ToGuest};
use stillframe_core::{NodeId, Roster, SeatId, Time};
use stillframe_liars::guests::{GatewayLie, GuestLie, LyingGateway};
use stillframe_node::{Meddler, Meddlers};

pub(crate) fn lie_named(name: &str) -> Result<GuestLie> {
    let is_it = |lie: &GuestLie| format!("{lie:?}").eq_ignore_ascii_case(name);
    GuestLie::ALL
        .into_iter()
        .find(is_it)
        .with_context(|| format!("choose from {:?}", GuestLie::ALL))
}

pub(crate) fn run_hostile(loaded: Loaded, lie: GuestLie) -> Result<()> {
    let Loaded::Guest(config) = loaded else { bail!("the folder is a voter's") };
    let (keys, mut rng, mut has_begun) = (config.keys.clone(), fastrand::Rng::new(), false);
    stillframe_node::run_guest_with(*config, None, move |message, roster| {
        let ToGateway::Ask(ask) = message else { return Some(Vec::new()) };
        has_begun |= matches!(ask.errand, Errand::Publish(_));
        // A site that has been convicted signs no more of its own accord, so its polls stand in for its entries.
        let is_mute = lie == GuestLie::Equivocate && matches!(ask.errand, Errand::Poll { .. });
        let entry = is_mute.then(|| GuestLie::Hurry.twist(ask, roster, &keys, &mut rng));
        let ask = entry.as_ref().unwrap_or(&**ask);
        let voters = roster.voters().iter().filter(|_| has_begun);
        Some(voters.map(|voter| (voter, lie.twist(ask, roster, &keys, &mut rng))).collect())
    })
}

struct Lying(LyingGateway);

/// A seat's number stands for its guest.
impl Meddler<SeatId> for Lying {
    fn hear(&mut self, seat: SeatId, message: ToGateway) -> Vec<ToGateway> {
        self.0.hear(Time::ZERO, seat as NodeId, message)
    }

    fn tell(&mut self, seat: SeatId, message: ToGuest) -> Vec<(Duration, ToGuest)> {
        self.0.tell(Time::ZERO, seat as NodeId, message)
    }
}

pub(crate) fn run_lying_gateway(config: Config) -> Result<()> {
    let lie = GatewayLie::ALL[config.me as usize / 3 % GatewayLie::ALL.len()];
    println!("this gateway lies: {lie:?}");
    let liar = Lying(LyingGateway::new(lie, config.roster.clone()));
    stillframe_node::run_with_meddlers(
        config,
        Meddlers { gateway: Some(Box::new(liar)), feeder: None },
    )
}

/// It tells light sites and followers alike, and need not know which is which.
struct Swelling(LyingGateway);

impl<Guest> Meddler<Guest> for Swelling {
    fn hear(&mut self, _: Guest, message: ToGateway) -> Vec<ToGateway> {
        vec![message]
    }

    fn tell(&mut self, _: Guest, message: ToGuest) -> Vec<(Duration, ToGuest)> {
        self.0.tell(Time::ZERO, 0, message)
    }
}

pub(crate) fn swelling(roster: &Arc<Roster>) -> Meddlers {
    let liar = || Box::new(Swelling(LyingGateway::new(GatewayLie::Swell, roster.clone())));
    Meddlers { gateway: Some(liar()), feeder: Some(liar()) }
}
