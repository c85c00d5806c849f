//! Lets the operator change the roster with a fresh signature, and so without any site's token.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use hex::FromHex;
use stillframe_client::wire::{PASS_PREFIX, Problem};
use stillframe_core::crypto::hash_of;
use stillframe_core::roster::{Edit, GuestEdit};
use stillframe_core::{Roster, Time};

use crate::app::App;
use crate::clock::since_boot;
use crate::monitor::NoQuery;
use crate::request::Params;

/// A challenge is given out for this long, and its answer is taken for as long again.
const CHALLENGE_LASTS: Duration = Duration::from_secs(300);
/// All that `roster submit`, `apply`, `version` and `withdraw` ask for.
const PATHS: [&str; 4] = ["/v1/fleet", "/v1/roster", "/v1/status", "/v1/scan"];

/// Makes challenges that no other process gives, and that nobody can foresee. It stores none of them.
#[derive(Clone, Copy)]
pub(crate) struct Challenges([u8; 32]);

impl Challenges {
    pub fn new() -> Self {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret).expect("the system has random numbers");
        Self(secret)
    }

    /// A member may have passed this node's challenge off as its own, and kept the answer. So every
    /// pass ends with a change that may shut a member out.
    fn at(&self, roster: &Roster, time: Time) -> String {
        let edits = roster.changes().iter().flat_map(|it| &it.change.edits);
        let partings = edits.filter(|it| {
            matches!(
                it,
                Edit::Retire(_)
                    | Edit::Replace(..)
                    | Edit::Guests(GuestEdit::Retire(_) | GuestEdit::Rekey(..))
            )
        });
        let span = time.as_secs() / CHALLENGE_LASTS.as_secs();
        hex::encode(hash_of("challenge", &(self.0, partings.count() as u64, span)).0)
    }

    /// Whether `token` is the operator's answer to a recent challenge, and so opens `path`.
    pub fn admits(&self, roster: &Roster, now: Time, token: &str, path: &str) -> bool {
        let signature = token.strip_prefix(PASS_PREFIX).and_then(|it| FromHex::from_hex(it).ok());
        signature.filter(|_| PATHS.contains(&path)).is_some_and(|signature| {
            [now, now.saturating_sub(CHALLENGE_LASTS)]
                .into_iter()
                .any(|time| roster.is_pass(&self.at(roster, time), signature))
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
    app.challenges.at(&app.handle.roster(), since_boot())
}

#[cfg(test)]
mod tests {
    use stillframe_core::crypto::SecretKeys;

    use super::*;

    #[test]
    fn only_the_operators_fresh_answer_opens_only_this_nodes_roster() {
        let (roster, node, now) =
            (Roster::stand_in(4, 1).0, Challenges::new(), 9 * CHALLENGE_LASTS);
        let [pass, forged] = [0, 1].map(|seed| {
            let signature =
                roster.sign_pass(&node.at(&roster, now), &SecretKeys::from_seed(&[seed; 32]));
            format!("{PASS_PREFIX}{}", hex::encode(signature))
        });
        assert!(node.admits(&roster, now + CHALLENGE_LASTS, &pass, "/v1/roster"));
        assert!(!node.admits(&roster, now + 2 * CHALLENGE_LASTS, &pass, "/v1/roster"));
        assert!(!node.admits(&roster, now, &pass, "/v1/slot"));
        assert!(!node.admits(&roster, now, &forged, "/v1/roster"));
        assert!(!Challenges::new().admits(&roster, now, &pass, "/v1/roster"));

        for (edits, lasts) in [(vec![Edit::Retire(3)], false), (Vec::new(), true)] {
            let change = roster.propose(edits).sign(&SecretKeys::from_seed(&[0; 32]));
            let next = roster.follow(&[change]).unwrap();
            assert_eq!(node.admits(&next, now, &pass, "/v1/scan"), lasts);
        }
    }
}
