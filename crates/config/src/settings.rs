//! `node.toml`. The file of that name beside this one describes each setting.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;
use stillframe_core::{Roster, Tuning};

use crate::text;

/// A new folder's file, in which every setting but the client address is commented out.
const TEMPLATE: &str = include_str!("node.toml");

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub api: ApiSettings,
    pub(crate) peers: PeerSettings,
    totals: BTreeMap<String, String>,
    tuning: TuningSettings,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiSettings {
    pub listen: SocketAddr,
    pub tls_certificate: Option<PathBuf>,
    pub tls_key: Option<PathBuf>,
    pub token_file: Option<PathBuf>,
    pub read_token_file: Option<PathBuf>,
    /// The section `[totals]`, which the client port serves.
    #[serde(skip)]
    pub totals: BTreeMap<String, String>,
}

impl ApiSettings {
    pub const PORT_DEFAULT: u16 = 7400;
}

impl Default for ApiSettings {
    fn default() -> Self {
        let listen = (Ipv4Addr::LOCALHOST, Self::PORT_DEFAULT).into();
        Self {
            listen,
            tls_certificate: None,
            tls_key: None,
            token_file: None,
            read_token_file: None,
            totals: BTreeMap::new(),
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct PeerSettings {
    pub listen: Option<SocketAddr>,
    /// `false` sends everything by TCP. A site whose firewall drops UDP then reaches its peers a few
    /// seconds sooner after a start, and stops calling them by UDP. It is not the default because a
    /// scan then waits for handshakes, for the driver's thread, and behind each lost packet. Use it
    /// at such a site, or to compare the two: `journal/datagrams.md` has the figures.
    pub datagrams: bool,
    /// How far the threads that carry and save values stand behind those that serve scans.
    pub bulk_nice: u8,
}

impl Default for PeerSettings {
    fn default() -> Self {
        Self { listen: None, datagrams: true, bulk_nice: 5 }
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct TuningSettings {
    wave_bytes_per_second: Option<NonZeroU64>,
    feed_bytes_per_second: Option<u64>,
    wave_gap_min_ms: Option<u32>,
    code_from_bytes: Option<usize>,
    poll_gap_ms: Option<u32>,
    rest_percent: Option<u8>,
    /// It only gives a warning, since no peer would answer the polls of a node with other blocks.
    poll_block: Option<NonZeroUsize>,
    cutter_rounds: Option<NonZeroU64>,
    patience_min_ms: Option<NonZeroU32>,
    checkpoint_after_bytes: Option<NonZeroU64>,
    /// These two are gone. A file of 0.5.0 that has them only gets a warning.
    relay_percent: Option<IgnoredAny>,
    leaderless: Option<IgnoredAny>,
}

impl Settings {
    /// `overrides` have the form `section.key=value`. Paths are relative to the file's folder.
    ///
    /// The package's token has a variable of its own, so that no list of overrides can lose it.
    pub(crate) fn read(path: &Path, overrides: &[String]) -> Result<Self> {
        let mut settings: Self = text::read_toml(path)?;
        let mut table = text::read_toml(path)?;
        // An empty STILLFRAME_SET gives one empty assignment.
        for assignment in overrides.iter().filter(|assignment| !assignment.is_empty()) {
            settings = assign(&mut table, assignment)
                .with_context(|| format!("cannot set {assignment:?}"))?;
        }
        ensure!(settings.peers.bulk_nice <= 19, "peers.bulk_nice must be from 0 to 19");
        settings.api.totals = std::mem::take(&mut settings.totals);
        let ApiSettings { tls_certificate, tls_key, token_file, read_token_file, .. } =
            &mut settings.api;
        let usual = std::env::var_os("STILLFRAME_DEFAULT_TOKEN_FILE").filter(|it| !it.is_empty());
        *token_file = token_file.take().or(usual.map(PathBuf::from));
        ensure!(
            tls_certificate.is_some() == tls_key.is_some(),
            "{} must set both of tls_certificate and tls_key, or neither",
            path.display()
        );
        for file in [tls_certificate, tls_key, token_file, read_token_file].into_iter().flatten() {
            *file = path.parent().unwrap_or(path).join(&file);
        }
        Ok(settings)
    }

    pub(crate) fn create(path: &Path, api_listen: SocketAddr) -> Result<()> {
        let text =
            TEMPLATE.replace(&ApiSettings::default().listen.to_string(), &api_listen.to_string());
        text::create(path, &text, text::PUBLIC)
    }

    /// A file that was written for an earlier release may have settings that are gone, or now belong in the roster.
    pub(crate) fn warn_of_outdated(&self, roster: &Roster) {
        let TuningSettings { relay_percent, leaderless, .. } = &self.tuning;
        let gone = [("relay_percent", relay_percent), ("leaderless", leaderless)];
        for (name, _) in gone.into_iter().filter(|it| it.1.is_some()) {
            tracing::warn!("tuning.{name} is ignored: it has been removed");
        }
        let TuningSettings { cutter_rounds, poll_block, poll_gap_ms, .. } = &self.tuning;
        let given = [
            ("cutter_rounds", cutter_rounds.is_some()),
            ("poll_block", poll_block.is_some()),
            ("poll_gap_ms", poll_gap_ms.is_some()),
        ];
        for (name, _) in given.into_iter().filter(|it| it.1) {
            match roster.setting(name) {
                Some(value) => tracing::warn!("tuning.{name} is ignored: the roster has {value}"),
                None if name == "poll_block" => tracing::warn!(
                    "tuning.{name} is ignored: move it to the roster with `stillframe roster set`"
                ),
                None => tracing::warn!(
                    "all members must share tuning.{name}: move it to the roster with `stillframe roster set`"
                ),
            }
        }
    }

    pub(crate) fn tuning(&self) -> Tuning {
        fn set<T>(field: &mut T, given: Option<impl Into<T>>) {
            if let Some(given) = given {
                *field = given.into();
            }
        }
        let ms = |ms: u32| Duration::from_millis(ms.into());
        let (given, mut tuning) = (&self.tuning, Tuning::default());
        set(&mut tuning.wave_bytes_per_second, given.wave_bytes_per_second);
        set(&mut tuning.feed_bytes_per_second, given.feed_bytes_per_second);
        set(&mut tuning.wave_gap_min, given.wave_gap_min_ms.map(ms));
        set(&mut tuning.patience_min, given.patience_min_ms.map(|given| ms(given.get())));
        set(&mut tuning.checkpoint_after_bytes, given.checkpoint_after_bytes);
        set(&mut tuning.rest_percent, given.rest_percent);
        set(&mut tuning.code_from_bytes, given.code_from_bytes);
        set(&mut tuning.cutter_rounds, given.cutter_rounds);
        set(&mut tuning.poll_gap, given.poll_gap_ms.map(ms));
        tuning
    }
}

fn assign(table: &mut toml::Table, assignment: &str) -> Result<Settings> {
    let form = "the form is section.key=value";
    let (name, value) = assignment.split_once('=').context(form)?;
    let (section, key) = name.trim().split_once('.').context(form)?;
    let value = value.trim().parse().unwrap_or(toml::Value::from(value.trim()));
    let section = table.entry(section).or_insert(toml::Table::new().into());
    section.as_table_mut().context(form)?.insert(key.into(), value);
    Ok(table.clone().try_into()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_template_names_real_settings_with_their_defaults() {
        let settings = TEMPLATE.lines().filter(|line| !line.starts_with("# "));
        let text = Vec::from_iter(settings.map(|line| line.trim_start_matches('#'))).join("\n");
        let defaults =
            |it: Settings| (format!("{:?}", it.tuning()), it.peers.datagrams, it.peers.bulk_nice);
        assert_eq!(defaults(toml::from_str(&text).unwrap()), defaults(Settings::default()));
    }

    #[test]
    fn a_file_with_removed_settings_is_read_without_them() {
        let read = |text| format!("{:?}", toml::from_str::<Settings>(text).unwrap().tuning());
        assert_eq!(read("[tuning]\nrelay_percent = 30\nleaderless = true\n"), read(""));
    }

    #[test]
    fn a_node_cannot_set_its_own_poll_block() {
        let read = |text| format!("{:?}", toml::from_str::<Settings>(text).unwrap().tuning());
        assert_eq!(read("[tuning]\npoll_block = 3\n"), read(""));
        assert_ne!(read("[tuning]\npoll_gap_ms = 3\n"), read(""));
        assert!(toml::from_str::<Settings>("[tuning]\npoll_blocks = 3\n").is_err());
    }
}
