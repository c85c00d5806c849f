//! One connection to the broker, as a stream of packets.
//!
//! It uses only the library's packets. The library's event loop hands out the last packets of one
//! connection during the next, and hangs up on a late answer to a ping even while bytes arrive.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use rumqttc::tokio_rustls::TlsConnector;
use rumqttc::tokio_rustls::rustls::ClientConfig;
use rumqttc::tokio_rustls::rustls::pki_types::ServerName;
use rumqttc::{Connect, ConnectReturnCode, Packet};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout, timeout_at};

/// A broker is given up once no byte has been read for so long.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(10);
const SILENT: &str = "the broker is silent";
/// MQTT's own limit. With a lower one, a single large retained message would end every connection.
const PACKET_BYTES_MAX: usize = 256 << 20;

pub(crate) struct Endpoint {
    pub host: String,
    pub port: u16,
    pub tls: Option<(Arc<ClientConfig>, ServerName<'static>)>,
}

pub(crate) struct Login {
    pub endpoint: Endpoint,
    pub hello: Connect,
}

pub(crate) const BAD_LOGIN: &str = "it refuses the login";

/// A broker drops a client when another comes with its name. It need take no more than 23 letters.
pub(crate) fn client_id() -> String {
    format!("stillframe{:012x}", fastrand::u64(..1 << 48))
}

impl Login {
    pub async fn connect(&self) -> Result<Link> {
        let mut link = Link::dial(&self.endpoint).await?;
        link.send(&[Packet::Connect(self.hello.clone())]).await?;
        let Packet::ConnAck(answer) = link.receive().await? else { bail!("it is no broker") };
        match answer.code {
            ConnectReturnCode::Success => Ok(link),
            ConnectReturnCode::BadUserNamePassword | ConnectReturnCode::NotAuthorized => {
                bail!(BAD_LOGIN)
            }
            code => bail!("it refuses the connection: {code:?}"),
        }
    }
}

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

pub(crate) struct Link {
    stream: Box<dyn Stream>,
    unread: BytesMut,
    heard_at: Instant,
}

impl Link {
    pub async fn dial(to: &Endpoint) -> Result<Self> {
        let dial = async {
            let plain = TcpStream::connect((to.host.as_str(), to.port)).await?;
            plain.set_nodelay(true)?;
            std::io::Result::<Box<dyn Stream>>::Ok(match to.tls.clone() {
                Some((tls, name)) => Box::new(TlsConnector::from(tls).connect(name, plain).await?),
                None => Box::new(plain),
            })
        };
        let stream = timeout(SILENCE_MAX, dial).await.context(SILENT)??;
        Ok(Self { stream, unread: BytesMut::new(), heard_at: Instant::now() })
    }

    pub async fn send(&mut self, packets: &[Packet]) -> Result<()> {
        let mut bytes = BytesMut::new();
        for packet in packets {
            packet.write(&mut bytes, PACKET_BYTES_MAX)?;
        }
        self.send_bytes(&bytes).await
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let write = async {
            self.stream.write_all(bytes).await?;
            self.stream.flush().await
        };
        Ok(timeout_at(self.heard_at + SILENCE_MAX, write).await.context(SILENT)??)
    }

    /// Gives every whole packet before it reports the end. It loses nothing if it is cancelled.
    pub async fn receive(&mut self) -> Result<Packet> {
        self.receive_with(|bytes| match Packet::read(bytes, PACKET_BYTES_MAX) {
            Err(rumqttc::Error::InsufficientBytes(_)) => Ok(None),
            packet => Ok(Some(packet?)),
        })
        .await
    }

    /// `decode` takes a packet from the bytes, once it is whole.
    pub async fn receive_with<T>(
        &mut self,
        decode: impl Fn(&mut BytesMut) -> Result<Option<T>>,
    ) -> Result<T> {
        loop {
            if let Some(packet) = decode(&mut self.unread)? {
                return Ok(packet);
            }
            self.unread.reserve(16 << 10);
            let deadline = self.heard_at + SILENCE_MAX;
            let read = timeout_at(deadline, self.stream.read_buf(&mut self.unread));
            ensure!(read.await.context(SILENT)?? > 0, "the broker has closed the connection");
            self.heard_at = Instant::now();
            // Messages that have waited so long in the socket would be dated as fresh.
            ensure!(self.heard_at <= deadline, "this process was paused");
        }
    }
}

#[cfg(test)]
mod tests {
    use rumqttc::{Publish, QoS};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_message_is_awaited_while_its_bytes_come_and_silence_is_not() {
        let (near, mut far) = tokio::io::duplex(1024);
        let (unread, heard_at) = (BytesMut::new(), Instant::now());
        let mut link = Link { stream: Box::new(near), unread, heard_at };
        let message = Packet::Publish(Publish::new("site/devices", QoS::AtMostOnce, [7; 50]));
        let mut bytes = BytesMut::new();
        message.write(&mut bytes, PACKET_BYTES_MAX).unwrap();
        let trickle = async {
            for byte in bytes {
                tokio::time::sleep(SILENCE_MAX / 2).await;
                far.write_u8(byte).await.unwrap();
            }
        };
        assert_eq!(tokio::join!(link.receive(), trickle).0.unwrap(), message);
        assert_eq!(link.receive().await.unwrap_err().to_string(), SILENT);
    }
}
