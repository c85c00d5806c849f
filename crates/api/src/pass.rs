//! Lets the operator change the roster with a fresh signature, and so without any site's token.
//!
//! Whoever the operator dials can hand on another node's challenge, and so gets passes for that node. So a pass opens
//! one request, names the host that was dialled, and shows no value unless the command has asked for slots.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::State;
use axum::http::Method;
use hex::FromHex;
use stillframe_client::wire::{Pass, Problem};
use stillframe_core::crypto::hash_of;
use stillframe_core::roster::{Edit, GuestEdit};
use stillframe_core::{Roster, Time};
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::CertificateDer;

use crate::app::App;
use crate::clock::since_boot;
use crate::monitor::NoQuery;
use crate::request::Params;

/// A challenge is given out for this long, and its answer is taken for as long again.
const CHALLENGE_LASTS: Duration = Duration::from_secs(300);
/// All that `roster submit`, `apply`, `version` and `withdraw` ask for.
const PATHS: [&str; 5] = ["/v1/fleet", "/v1/roster", "/v1/status", "/v1/scan", Pass::CHOSEN_SCAN];

/// Makes challenges that no other process gives, and that nobody can foresee. It stores none of them.
#[derive(Clone)]
pub(crate) struct Challenges {
    secret: [u8; 32],
    /// The passes that have been taken and have not lapsed: each one's span of time, and its serial number.
    spent: Arc<Mutex<BTreeSet<(u64, u64)>>>,
}

/// Marks a request that a pass has opened, and that must be shown no value.
#[derive(Clone, Copy)]
pub(crate) struct ByPass;

fn span_of(time: Time) -> u64 {
    time.as_secs() / CHALLENGE_LASTS.as_secs()
}

/// A node with no certificate is on loopback, and cannot know the name of a proxy or a tunnel before it.
fn is_own_host(certificate: Option<&CertificateDer>, host: &str) -> bool {
    certificate.is_none_or(|it| match (it.try_into(), host.trim_matches(['[', ']']).try_into()) {
        (Ok(parsed), Ok(name)) => verify_server_name(&parsed, &name).is_ok(),
        _ => false,
    })
}

impl Challenges {
    pub fn new() -> Self {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret).expect("the system has random numbers");
        Self { secret, spent: Arc::default() }
    }

    /// A member may have passed this node's challenge off as its own, and kept the answer. So every
    /// pass ends with a change that may shut a member out.
    fn at(&self, roster: &Roster, span: u64) -> String {
        let edits = roster.changes().iter().flat_map(|it| &it.change.edits);
        let partings = edits.filter(|it| {
            matches!(
                it,
                Edit::Retire(_)
                    | Edit::Replace(..)
                    | Edit::Guests(GuestEdit::Retire(_) | GuestEdit::Rekey(..))
            )
        });
        hex::encode(hash_of("challenge", &(self.secret, partings.count() as u64, span)).0)
    }

    /// Whether `token` is the operator's answer to a recent challenge, for this request at the node that has
    /// `certificate`. It is then spent.
    pub fn admits(
        &self,
        roster: &Roster,
        now: Time,
        token: &str,
        certificate: Option<&CertificateDer>,
        (method, path): (&Method, &str),
    ) -> bool {
        let Some((pass, signature)) = Pass::in_token(token) else { return false };
        let Ok(signature) = FromHex::from_hex(signature) else { return false };
        if !PATHS.contains(&path) || !is_own_host(certificate, pass.host) {
            return false;
        }
        let is_signed = |span: &u64| {
            roster.is_pass(&pass.text(&self.at(roster, *span), method.as_str(), path), signature)
        };
        let oldest = span_of(now).saturating_sub(1);
        (oldest..=span_of(now)).rfind(is_signed).is_some_and(|span| {
            let mut spent = self.spent.lock().expect("nothing panics under this lock");
            spent.retain(|(span, _)| *span >= oldest);
            spent.insert((span, pass.serial))
        })
    }
}

/// Text for the operator's key to sign, as `stillframe roster submit` does when it has no token
#[utoipa::path(
    get,
    path = "/v1/roster/challenge",
    security(()),
    responses(
        (status = 200, description = "Its answer is taken for five to ten minutes, or until a member is retired or replaced", body = String),
        (status = "4XX", description = "Refused", body = Problem),
    )
)]
pub(crate) async fn challenge(State(app): State<Arc<App>>, _: Params<NoQuery>) -> String {
    app.challenges.at(&app.handle.roster(), span_of(since_boot()))
}

#[cfg(test)]
mod tests {
    use stillframe_core::crypto::SecretKeys;

    use super::*;

    #[test]
    fn only_the_operators_fresh_answer_opens_only_this_nodes_roster() {
        let (roster, node, now) =
            (Roster::stand_in(4, 1).0, Challenges::new(), 9 * CHALLENGE_LASTS);
        let sign = |seed, serial, path| {
            let pass = Pass { serial, host: "quay.example.net" };
            let text = pass.text(&node.at(&roster, span_of(now)), "GET", path);
            pass.token(&hex::encode(roster.sign_pass(&text, &SecretKeys::from_seed(&[seed; 32]))))
        };
        let opens = |node: &Challenges, roster: &Roster, now, token: &str, path| {
            node.admits(roster, now, token, None, (&Method::GET, path))
        };
        let (pass, later) = (sign(0, 1, "/v1/roster"), now + CHALLENGE_LASTS);
        assert!(!opens(&node, &roster, later + CHALLENGE_LASTS, &pass, "/v1/roster"));
        assert!(!opens(&node, &roster, now, &pass, "/v1/fleet"));
        assert!(!node.admits(&roster, now, &pass, None, (&Method::POST, "/v1/roster")));
        assert!(!opens(&node, &roster, now, &pass.replace("quay", "mill"), "/v1/roster"));
        assert!(!opens(&node, &roster, now, &sign(0, 2, "/v1/slot"), "/v1/slot"));
        assert!(!opens(&node, &roster, now, &sign(1, 3, "/v1/roster"), "/v1/roster"));
        assert!(!opens(&Challenges::new(), &roster, now, &pass, "/v1/roster"));
        assert!(opens(&node, &roster, later, &pass, "/v1/roster"));
        assert!(!opens(&node, &roster, later, &pass, "/v1/roster"), "it is spent");

        for (edits, lasts) in [(vec![Edit::Retire(3)], false), (Vec::new(), true)] {
            let change = roster.propose(edits).sign(&SecretKeys::from_seed(&[0; 32]));
            let next = roster.follow(&[change]).unwrap();
            assert_eq!(opens(&node, &next, now, &sign(0, 4, "/v1/scan"), "/v1/scan"), lasts);
        }
    }
}
