//! A member's secret seed and its public key, as files.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use stillframe_core::crypto::{self, KeyFault, PublicKeys, SecretKeys};
use stillframe_core::roster::GuestKeys;

use crate::text;

/// Bytes from the operating system's random source.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system has a random source");
    bytes
}

/// Makes new keys and saves their seed where only its owner can read it.
pub fn create_secret(path: &Path) -> Result<SecretKeys> {
    let seed = random();
    write_secret(path, &seed)?;
    Ok(SecretKeys::from_seed(&seed))
}

/// Refuses to overwrite a file.
pub fn write_secret(path: &Path, seed: &[u8; 32]) -> Result<()> {
    text::create(path, &(hex::encode(seed) + "\n"), text::PRIVATE)
}

pub fn read_secret(path: &Path) -> Result<SecretKeys> {
    let (seed, shown) = (text::read(path)?, path.display());
    ensure!(
        path.metadata()?.permissions().mode() & 0o077 == 0,
        "{shown} is open to other users: run `chmod 600 {shown}`"
    );
    let seed = FromHex::from_hex(seed.trim()).ok();
    let seed = seed.with_context(|| format!("{shown} is damaged: it should hold 64 hex digits"))?;
    Ok(SecretKeys::from_seed(&seed))
}

/// All of a member's public keys as one word.
pub fn format_public(keys: &PublicKeys) -> String {
    hex::encode(crypto::encode(keys))
}

/// Reads what [`format_public`] made, even if a mail program has wrapped it.
pub fn parse_public(text: &str) -> Result<PublicKeys> {
    let digits: String = text.split_whitespace().collect();
    let keys = hex::decode(&digits).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
    keys.with_context(|| {
        format!("a public key is 416 hex digits, and this is {} characters", digits.len())
    })
}

pub fn create_public(path: &Path, keys: &PublicKeys) -> Result<()> {
    text::create(path, &(format_public(keys) + "\n"), text::PUBLIC)
}

/// Reads a public key and makes every check on it.
pub fn read_public(path: &Path) -> Result<PublicKeys> {
    read_checked(path, PublicKeys::check)
}

/// Reads the part of a public key that a roster has of a guest, and makes every check on that.
pub fn read_guests(path: &Path) -> Result<GuestKeys> {
    Ok((&read_checked(path, PublicKeys::check_as_guest)?).into())
}

fn read_checked(path: &Path, check: fn(&PublicKeys) -> Result<(), KeyFault>) -> Result<PublicKeys> {
    let text = text::read(path)?;
    let check = |keys: PublicKeys| Ok(check(&keys).map(|()| keys)?);
    parse_public(&text).and_then(check).with_context(|| format!("{} is unusable", path.display()))
}
