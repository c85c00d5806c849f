//! Names the retained topics that a broker drops behind a huge message.
//!
//! It would drop them from every subscription that has that message. Only MQTT 5 lets a client decline
//! large ones, so this takes a brief connection of its own.

use anyhow::{Result, ensure};
use bytes::BytesMut;
use rumqttc::Packet;
use rumqttc::v5::mqttbytes::{self as mqtt5, v5};
use stillframe_client::wire::VALUE_BYTES_MAX;

use crate::link::{Link, Login, client_id};

/// Far more than a slot holds.
const TOPICS_MAX: usize = 10_000;

/// The retained topics of these filters whose messages could fit a slot.
pub(crate) async fn list(login: &Login, filters: &[String]) -> Result<Vec<String>> {
    let max_packet_size = Some(VALUE_BYTES_MAX as u32);
    let hello = v5::Connect {
        keep_alive: login.hello.keep_alive,
        client_id: client_id(),
        clean_start: true,
        properties: Some(v5::ConnectProperties { max_packet_size, ..Default::default() }),
    };
    let user = login.hello.login.as_ref().map(|it| v5::Login::new(&it.username, &it.password));
    let filters = filters.iter().map(|it| v5::Filter::new(it, mqtt5::QoS::AtMostOnce));
    let subscribe = v5::Subscribe { pkid: 1, ..v5::Subscribe::new_many(filters, None) };
    let encode = |packet: v5::Packet| {
        let mut bytes = BytesMut::new();
        packet.write(&mut bytes, None).map(|_| bytes)
    };
    let decode = |bytes: &mut BytesMut| match v5::Packet::read(bytes, None) {
        Err(mqtt5::Error::InsufficientBytes(_)) => Ok(None),
        packet => Ok(Some(packet?)),
    };
    let (mut link, mut topics, mut counted) = (Link::dial(&login.endpoint).await?, vec![], None);
    link.send_bytes(&encode(v5::Packet::Connect(hello, None, user))?).await?;
    while topics.len() < TOPICS_MAX {
        let reply = match link.receive_with(decode).await? {
            v5::Packet::ConnAck(answer) => {
                ensure!(answer.code == v5::ConnectReturnCode::Success);
                v5::Packet::Subscribe(subscribe.clone())
            }
            v5::Packet::Publish(message) => {
                topics.extend(
                    String::from_utf8(message.topic.into()).ok().filter(|_| message.retain),
                );
                continue;
            }
            _ if counted.replace(topics.len()) == Some(topics.len()) => break,
            _ => v5::Packet::PingReq(v5::PingReq),
        };
        link.send_bytes(&encode(reply)?).await?;
    }
    // Both versions end a connection with the same bytes.
    link.send(&[Packet::Disconnect]).await?;
    Ok(topics)
}
