//! A receipt's encoding, with no copy of the sites' lists.
//!
//! Those can take megabytes, and all receipts on one view have the same.

use std::io::{Result, Write};
use std::iter::Peekable;

use borsh::BorshSerialize;
use bytes::{Bytes, BytesMut};

use super::{Act, Ground, Opening, Receipt};

impl<A: Act> Receipt<A> {
    /// Its bytes in order. The pieces that are lists share the view's memory.
    pub fn pieces(&self) -> Vec<Bytes> {
        let (Ground::Sites(cells) | Ground::WithPointers(cells)) = &self.ground;
        let lists =
            cells.openings.iter().map(|(Opening::Tail { tail: it, .. } | Opening::Bare(it))| it);
        let lists = lists.filter(|it| !it.is_empty()).peekable();
        let mut writer = Splitter { lists, pieces: Vec::new(), copied: BytesMut::new() };
        self.serialize(&mut writer).expect("the writer takes all");
        writer.pieces.push(writer.copied.freeze());
        writer.pieces
    }
}

/// Copies what it is given, unless that is the very memory of the next of `lists`.
struct Splitter<I: Iterator> {
    lists: Peekable<I>,
    pieces: Vec<Bytes>,
    copied: BytesMut,
}

impl<'a, I: Iterator<Item = &'a Bytes>> Write for Splitter<I> {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        match self.lists.next_if(|list| std::ptr::eq(&list[..], bytes)) {
            Some(list) => self.pieces.extend([self.copied.split().freeze(), list.clone()]),
            None => self.copied.extend_from_slice(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> Result<()> {
        Ok(())
    }
}
