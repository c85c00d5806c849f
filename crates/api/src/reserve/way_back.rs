//! Has a site write its claims as wire version 8 lists them, once the fleet has gone back to that.

use std::sync::Arc;
use std::time::Duration;

use stillframe_core::Roster;
use stillframe_core::roster::{Edit, FIRST_WIRE_VERSION};

use super::visit::Visit;
use crate::app::App;
use crate::floor::Demand;

const SCAN_WAIT: Duration = Duration::from_secs(5);
const RETRY_GAP: Duration = Duration::from_secs(1);

/// A site that sells does this with its next call. Without it, an idle one could not be rolled back.
pub(crate) async fn rewrite_claims(app: Arc<App>) {
    let (mut rosters, me) = (app.handle.rosters(), app.handle.slot());
    loop {
        let roster = rosters.borrow_and_update().clone();
        let sells = (me as usize) < roster.slots() && roster.pools().of(me).next().is_some();
        while sells && has_gone_back(&app.handle.roster()) && app.handle.check_membership().is_ok()
        {
            let mut visit = Visit::new(&app, Demand::none(&app), SCAN_WAIT);
            match visit.scan(&Some(Arc::new([me].into_iter().collect()))).await {
                Ok(fresh) if fresh.seen.needs_version_9(me) => _ = visit.clerk_from(fresh),
                Ok(_) => {}
                Err(_) if rosters.has_changed().is_err() => return,
                Err(_) => {
                    tokio::time::sleep(RETRY_GAP).await;
                    continue;
                }
            }
            break;
        }
        if rosters.changed().await.is_err() {
            return;
        }
    }
}

fn has_gone_back(roster: &Roster) -> bool {
    let mut edits = roster.changes().iter().flat_map(|it| &it.change.edits);
    !roster.has_takes() && edits.any(|it| *it == Edit::Version(FIRST_WIRE_VERSION))
}
