//! Starts a site's clerk with no call, where its claims must be written anew.

use std::sync::Arc;
use std::time::Duration;

use stillframe_core::roster::{Edit, FIRST_WIRE_VERSION};
use stillframe_core::{NodeId, Roster};
use stillframe_reserve::Seen;

use super::visit::Visit;
use crate::app::App;
use crate::floor::Demand;

const SCAN_WAIT: Duration = Duration::from_secs(5);
const RETRY_GAP: Duration = Duration::from_secs(1);

/// Has the site list its claims as wire version 8 does, once the fleet has gone back to that. Otherwise an idle
/// site could not be rolled back.
pub(crate) async fn rewrite_claims(app: Arc<App>) {
    let (mut rosters, me) = (app.handle.rosters(), app.handle.slot());
    loop {
        let roster = rosters.borrow_and_update().clone();
        let sells = (me as usize) < roster.slots() && roster.pools().of(me).next().is_some();
        if sells && has_gone_back(&roster) {
            start_clerk_if(&app, |seen, me| !seen.roster.has_takes() && seen.needs_version_9(me))
                .await;
        }
        if rosters.changed().await.is_err() {
            return;
        }
    }
}

/// C3: frees what an earlier process left undecided. It waits for an update, since a standby that wrote unasked
/// would stop its original.
pub(crate) async fn withdraw_abandoned_claims(app: Arc<App>) {
    let saved = async {
        app.gate.saved_beside_claims.notified().await;
        Ok(())
    };
    if app.handle.while_member(saved).await.is_ok() {
        start_clerk_if(&app, Seen::has_abandoned_claims).await;
    }
}

async fn start_clerk_if(app: &App, is_needed: fn(&Seen, NodeId) -> bool) {
    let (rosters, me) = (app.handle.rosters(), app.handle.slot());
    while app.handle.check_membership().is_ok() && rosters.has_changed().is_ok() {
        let mut visit = Visit::new(app, Demand::none(app), SCAN_WAIT);
        match visit.scan(&Some(Arc::new([me].into_iter().collect()))).await {
            Ok(fresh) if is_needed(&fresh.seen, me) => _ = visit.clerk_from(fresh),
            Ok(_) => {}
            Err(_) => {
                tokio::time::sleep(RETRY_GAP).await;
                continue;
            }
        }
        return;
    }
}

fn has_gone_back(roster: &Roster) -> bool {
    let mut edits = roster.changes().iter().flat_map(|it| &it.change.edits);
    !roster.has_takes() && edits.any(|it| *it == Edit::Version(FIRST_WIRE_VERSION))
}
