//! A guest's connection to one gateway.

use std::io::{Error, Result};
use std::net::Ipv4Addr;
use std::sync::Arc;

use stillframe_core::LinkId;
use stillframe_core::message::guest::{KNOCK, TO_GUEST_BYTES_MAX, ToGateway, ToGuest};
use stillframe_core::roster::Member;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::frames::{self, PATIENCE};
use crate::metrics::PeerMetrics;
use crate::transport::Tls;

/// A gateway that leaves this many messages unread is given up.
const UNSENT_MAX: usize = 64;

pub enum Arrival {
    Opened,
    Message(ToGuest),
    Closed,
}

/// What all of a guest's links share.
pub struct Dialler {
    pub tls: TlsConnector,
    pub arrivals: mpsc::Sender<(LinkId, Arrival)>,
    pub metrics: PeerMetrics,
}

/// The connection closes when this is dropped.
pub struct Link {
    outbox: mpsc::Sender<ToGateway>,
    task: AbortHandle,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Link {
    /// Says whether it had room.
    pub fn send(&self, message: ToGateway) -> bool {
        self.outbox.try_send(message).is_ok()
    }
}

impl Dialler {
    pub fn dial(self: Arc<Self>, id: LinkId, voter: Member) -> Link {
        let (outbox, mut unsent) = mpsc::channel(UNSENT_MAX);
        let task = tokio::task::spawn_local(async move {
            if let Err(error) = self.converse(id, &voter, &mut unsent).await {
                tracing::debug!("the connection to {} has ended: {error}", voter.address);
            }
            self.arrivals.send((id, Arrival::Closed)).await.ok();
        });
        Link { outbox, task: task.abort_handle() }
    }

    async fn converse(
        &self,
        id: LinkId,
        voter: &Member,
        unsent: &mut mpsc::Receiver<ToGateway>,
    ) -> Result<()> {
        let connect = async {
            let mut socket = TcpStream::connect(&voter.address).await?;
            frames::prepare(&socket)?;
            socket.write_all(&KNOCK).await?;
            // Keys identify voters, not names.
            self.tls.connect(Ipv4Addr::UNSPECIFIED.into(), socket).await
        };
        let stream = timeout(PATIENCE, connect).await??;
        if Tls::key(stream.get_ref().1) != Some(voter.keys.signing) {
            return Err(Error::other("it does not hold the key that the roster gives it"));
        }
        self.arrivals.send((id, Arrival::Opened)).await.ok();
        let (mut input, mut output) = tokio::io::split(stream);
        let read = async {
            loop {
                let (message, bytes) =
                    frames::read(&mut input, TO_GUEST_BYTES_MAX, async |_| {}).await?;
                self.metrics.messages_received.inc();
                self.metrics.bytes_received.inc_by(bytes as u64);
                self.arrivals.send((id, Arrival::Message(message))).await.ok();
            }
        };
        let write = async {
            while let Some(message) = unsent.recv().await {
                self.metrics.bytes_sent.inc_by(frames::write(&mut output, [message]).await?);
                self.metrics.messages_sent.inc();
            }
            Ok(())
        };
        tokio::select! { outcome = read => outcome, outcome = write => outcome }
    }
}
