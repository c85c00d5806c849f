//! A batch's values as the bytes that are coded, without a copy of them all.

use bytes::Bytes;

const LENGTH_BYTES: usize = size_of::<u32>();

/// The number of values, each value after its length, and zeros without end.
pub(super) struct LaidOut<'a> {
    count: [u8; LENGTH_BYTES],
    /// Each value, and where its length begins.
    values: Vec<(usize, &'a [u8])>,
    /// Where the zeros begin.
    pub end: usize,
}

impl<'a> LaidOut<'a> {
    pub fn new(values: impl IntoIterator<Item = &'a Bytes>) -> Self {
        let mut end = LENGTH_BYTES;
        let place = |value: &'a Bytes| {
            let start = end;
            end += LENGTH_BYTES + value.len();
            (start, &value[..])
        };
        let values: Vec<_> = values.into_iter().map(place).collect();
        Self { count: (values.len() as u32).to_le_bytes(), values, end }
    }

    /// Fills `piece` with the bytes from `offset` on.
    pub fn read(&self, offset: usize, piece: &mut [u8]) {
        let end = offset + piece.len();
        piece[self.end.clamp(offset, end) - offset..].fill(0);
        let mut put = |start: usize, bytes: &[u8]| {
            let (from, to) = (start.max(offset), end.min(start + bytes.len()));
            if from < to {
                piece[from - offset..to - offset].copy_from_slice(&bytes[from - start..to - start]);
            }
        };
        put(0, &self.count);
        let first = self.values.partition_point(|(start, _)| *start <= offset).saturating_sub(1);
        for (start, value) in self.values[first..].iter().take_while(|(start, _)| *start < end) {
            put(*start, &(value.len() as u32).to_le_bytes());
            put(start + LENGTH_BYTES, value);
        }
    }
}
