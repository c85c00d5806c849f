//! Runs the session's [errands](Errand). Each takes a brief connection of its own, so that a broker which
//! hangs up on one costs no message.

use anyhow::{Result, ensure};
use bytes::BytesMut;
use rumqttc::v5::mqttbytes::{self as mqtt5, v5};
use rumqttc::{Connect, Packet, PubAck, Publish, QoS, Subscribe, SubscribeFilter};
use stillframe_client::wire::VALUE_BYTES_MAX;

use crate::link::{Link, Login, SILENCE_MAX, client_id};
use crate::session::{Errand, Outage, Outcome, TOPICS_MAX};
use crate::value::now_ms;

/// Mosquitto and others retain "12 seconds" here, and renew it about every 10 s.
const UPTIME: &str = "$SYS/broker/uptime";

/// `name` is that of the session in which the broker queues messages for this bridge.
pub(crate) async fn run(errand: Errand, login: &Login, name: u64) -> Outcome {
    let hello = Connect { client_id: client_id(name), clean_session: false, ..login.hello.clone() };
    match errand {
        Errand::Watch(topics) => Outcome::Watched(watch(login, hello, topics).await.is_ok()),
        Errand::Inquire { since_ms, has_queue } => {
            let queued = if has_queue { collect(login, hello).await.ok() } else { None };
            let started_by_ms = find_start(login, since_ms).await.ok().flatten();
            Outcome::Inquired(Outage { started_by_ms, queued: queued.unwrap_or_default() })
        }
        Errand::List(filters) => Outcome::Listed(list(login, filters).await.ok()),
    }
}

async fn watch(login: &Login, hello: Connect, topics: Vec<String>) -> Result<()> {
    // A clean session ends the last one, with its subscriptions and its queue.
    let mut link = login.connect(Connect { clean_session: true, ..hello.clone() }).await?;
    if !topics.is_empty() {
        link.send(&[Packet::Disconnect]).await?;
        link = login.connect(hello).await?;
        for (topic, pkid) in topics.into_iter().zip(1..=u16::MAX) {
            link.send(&[subscription(pkid, topic, QoS::AtLeastOnce)]).await?;
        }
        drain(&mut link, drop).await?;
    }
    link.send(&[Packet::Disconnect]).await
}

/// The last queued message of each topic.
async fn collect(login: &Login, hello: Connect) -> Result<Vec<Publish>> {
    let (mut link, mut last) = (login.connect(hello).await?, std::collections::BTreeMap::new());
    drain(&mut link, |message| {
        if !message.retain && message.payload.len() <= VALUE_BYTES_MAX {
            last.insert(message.topic.clone(), message);
        }
    })
    .await?;
    link.send(&[Packet::Disconnect]).await?;
    Ok(last.into_values().collect())
}

/// A time by which the broker had started. If its first word does not put that before `since_ms`, it
/// awaits a fresh one.
async fn find_start(login: &Login, since_ms: u64) -> Result<Option<u64>> {
    let read = |uptime: Publish| {
        let seconds: u64 = str::from_utf8(&uptime.payload).ok()?.split(' ').next()?.parse().ok()?;
        // The broker rounds, by up to a second.
        Some(now_ms().saturating_sub(seconds.saturating_sub(1).saturating_mul(1000)))
    };
    let hello = Connect { client_id: client_id(fastrand::u64(..)), ..login.hello.clone() };
    let (mut link, mut start) = (login.connect(hello).await?, None);
    link.send(&[subscription(1, UPTIME.into(), QoS::AtMostOnce)]).await?;
    drain(&mut link, |uptime| start = read(uptime)).await?;
    for _ in 0..4 {
        if start.is_none_or(|it| it < since_ms) {
            break;
        }
        link.send(&[Packet::PingReq]).await?;
        let fresh = async {
            loop {
                if let Packet::Publish(uptime) = link.receive().await.ok()? {
                    return read(uptime);
                }
            }
        };
        if let Ok(fresh) = tokio::time::timeout(SILENCE_MAX / 2, fresh).await {
            start = fresh.or(start);
            break;
        }
    }
    link.send(&[Packet::Disconnect]).await.ok();
    Ok(start)
}

fn subscription(pkid: u16, filter: String, qos: QoS) -> Packet {
    Packet::Subscribe(Subscribe { pkid, filters: vec![SubscribeFilter::new(filter, qos)] })
}

/// Takes messages until a ping comes back with nothing before it.
async fn drain(link: &mut Link, mut take: impl FnMut(Publish)) -> Result<()> {
    let mut is_quiet = true;
    link.send(&[Packet::PingReq]).await?;
    for _ in 0..TOPICS_MAX {
        let packet = link.receive().await?;
        match (std::mem::replace(&mut is_quiet, packet == Packet::PingResp), packet) {
            (true, Packet::PingResp) => break,
            (false, Packet::PingResp) => link.send(&[Packet::PingReq]).await?,
            (_, Packet::Publish(message)) => {
                if message.qos == QoS::AtLeastOnce {
                    link.send(&[Packet::PubAck(PubAck::new(message.pkid))]).await?;
                }
                take(message);
            }
            _ => {}
        }
    }
    Ok(())
}

/// The retained topics whose messages could fit. Only MQTT 5 lets a client decline the larger ones.
async fn list(login: &Login, filters: Vec<String>) -> Result<Vec<String>> {
    let max_packet_size = Some(VALUE_BYTES_MAX as u32);
    let hello = v5::Connect {
        keep_alive: login.hello.keep_alive,
        client_id: client_id(fastrand::u64(..)),
        clean_start: true,
        properties: Some(v5::ConnectProperties { max_packet_size, ..Default::default() }),
    };
    let user = login.hello.login.as_ref().map(|it| v5::Login::new(&it.username, &it.password));
    let filters = filters.into_iter().map(|it| v5::Filter::new(it, mqtt5::QoS::AtMostOnce));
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
