//! Scans that fetch only the slots that changed.

use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

use crate::changes::Held;
use crate::wire::Answer;
use crate::{Ack, Client, Error, View};

/// Keeps the last view, and asks only for the slots that differ from it. Each call is still a
/// fresh scan that returns every value. Clones share the view, and calls may overlap.
#[derive(Clone)]
pub struct Scanner {
    client: Client,
    last: Arc<Mutex<Option<Arc<Held>>>>,
}

impl Scanner {
    pub(crate) fn new(client: Client) -> Self {
        Self { client, last: Arc::default() }
    }

    /// See [`Client::scan`].
    pub async fn scan(&self) -> Result<View, Error> {
        // Such a scan fetches no value twice either, and ends sooner.
        if self.client.takes_values_ahead() {
            let view = self.client.scan().await?;
            return self.complete(None, Answer { view, since: None, update: None });
        }
        let scanner = self.clone();
        let scan = |client: Client| async move {
            let base = scanner.last().clone();
            let answer = client.scan_since(base.as_ref().map(|base| &*base.id)).await?;
            scanner.complete(base.as_deref(), answer)
        };
        self.client.scan_shared(scan).await
    }

    /// See [`Client::update_then_scan`].
    pub async fn update_then_scan(&self, value: impl Into<Bytes>) -> Result<(Ack, View), Error> {
        let (base, check) = (self.last().clone(), self.client.seq_check());
        let since = base.as_ref().map(|base| &*base.id);
        let (ack, answer) = self.client.update_then_scan_since(value.into(), since).await?;
        Ok((
            ack,
            self.complete(base.as_deref(), answer).and_then(check).map_err(Error::after_update)?,
        ))
    }

    fn last(&self) -> MutexGuard<'_, Option<Arc<Held>>> {
        self.last.lock().expect("nothing panics under this lock")
    }

    fn complete(&self, base: Option<&Held>, answer: Answer) -> Result<View, Error> {
        let (view, held) = Held::complete(base, answer)?;
        *self.last() = Some(Arc::new(held));
        Ok(view)
    }
}
