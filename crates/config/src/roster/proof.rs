//! `roster.proof` shows the newest roster that a folder's node has seen in force. It lies outside `data/`,
//! so that an old copy of that does not undo it. It has every change, so it is never held as one text.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use hex_simd::{AsOut, AsciiCase};
use stillframe_core::handover::Note;

use crate::{Folder, text};

const PROOF_FILE: &str = "roster.proof";

/// Bytes, as the hexadecimal digits in a stream.
struct Hex<T>(T);

impl<T: Read> Read for Hex<T> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let (mut digits, count) = ([0; 128], bytes.len().min(64));
        self.0.read_exact(&mut digits[..2 * count])?;
        hex_simd::decode(&digits[..2 * count], bytes.as_out()).map_err(io::Error::other)?;
        Ok(count)
    }
}

impl<T: Write> Write for Hex<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (mut digits, count) = ([0; 128], bytes.len().min(64));
        let digits = hex_simd::encode(&bytes[..count], digits[..].as_out(), AsciiCase::Lower);
        self.0.write_all(digits).map(|()| count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// The core checks it.
pub fn read_proof(folder: &Folder) -> Option<Note> {
    let mut file = Hex(BufReader::new(File::open(folder.0.join(PROOF_FILE)).ok()?));
    let note = Note::deserialize_reader(&mut file).ok()?;
    let is_whole = io::read_to_string(file.0).ok()?.trim().is_empty();
    Some(note).filter(|note| is_whole && matches!(note, Note::InForce { .. }))
}

pub fn replace_proof(folder: &Folder, proof: &Note) -> Result<()> {
    text::replace_from(&folder.0.join(PROOF_FILE), |out| {
        proof.serialize(&mut Hex(&mut *out))?;
        writeln!(out)
    })
}
