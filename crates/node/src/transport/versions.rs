//! Members that were turned away for speaking another wire version.

use stillframe_core::NodeId;

use super::Transport;

impl Transport {
    /// Each with its version. One that is no longer `unheard` has changed version, and is forgotten.
    pub fn other_versions(&mut self, unheard: &[NodeId]) -> Vec<(NodeId, u16)> {
        self.other_versions.retain(|member, _| unheard.contains(member));
        self.other_versions.iter().map(|(member, version)| (*member, *version)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;
    use std::time::{Duration, Instant};

    use stillframe_config::hosts::{Host, places};
    use stillframe_config::{Config, Folder};
    use stillframe_core::message::WIRE_VERSION;
    use stillframe_rig::Ports;

    use crate::provision::create_cluster;
    use crate::transport::queue::length_of;
    use crate::transport::tls::Tls;

    fn get(node: &Config, path: &str) -> std::io::Result<String> {
        let (mut stream, mut answer) = (TcpStream::connect(node.api.listen)?, String::new());
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n")?;
        stream.read_to_string(&mut answer).map(|_| answer)
    }

    fn until_shows(node: &Config, path: &str, text: &str) {
        let began = Instant::now();
        while !get(node, path).is_ok_and(|answer| answer.contains(text)) {
            assert!(began.elapsed().as_secs() < 30, "no {text:?} in {:?}", get(node, path));
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    #[test]
    fn a_running_node_names_a_member_of_another_version_until_it_is_upgraded() {
        let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::claim(2));
        let host = |at: usize| Host { port: Some(ports.peer(at)), ..Host::loopback(1) };
        create_cluster(dir.path(), &places(&[host(0), host(1)], 1).unwrap(), 1).unwrap();
        let [node, other] = [0, 1].map(|slot| {
            let listen = format!("api.listen=127.0.0.1:{}", ports.api(slot));
            Folder::of(dir.path(), slot).load(&[listen]).unwrap()
        });
        let run = |config: Config| std::thread::spawn(|| crate::run(config));
        run(node.clone());
        until_shows(&node, "/v1/status", r#""other_versions":[]"#);

        let theirs = WIRE_VERSION + 1;
        let mut session = Tls::new(&other.roster, &other.keys).unwrap().dial().unwrap();
        let mut socket = TcpStream::connect(node.peer_listen).unwrap();
        let body = theirs.to_le_bytes();
        let hello = [&length_of(&body)[..], &body].concat();
        session.writer().write_all(&hello).unwrap();
        while session.is_handshaking() || session.wants_write() {
            session.complete_io(&mut socket).unwrap();
        }
        let named = format!(r#""other_versions":[{{"slot":1,"wire_version":{theirs}}}]"#);
        until_shows(&node, "/v1/status", &named);
        until_shows(&node, "/v1/status", &format!("Wire version {theirs} is spoken by node 1,"));
        until_shows(&node, "/metrics", "stillframe_members_other_version 1");
        assert!(!get(&node, "/v1/status").unwrap().contains("check power"));

        run(other);
        until_shows(&node, "/v1/status", r#""other_versions":[]"#);
    }
}
