//! Where HTTP/2's frames begin, and what their heads say.

pub const HEAD_BYTES: usize = 9;
pub const KIND_AT: usize = 3;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RESET: u8 = 3;
pub const PING: u8 = 6;
pub const GO_AWAY: u8 = 7;
pub const CONTINUATION: u8 = 9;

#[derive(Clone, Copy, Default)]
pub struct Head {
    pub length: usize,
    pub kind: u8,
    pub flags: u8,
    pub stream: u32,
}

impl From<[u8; HEAD_BYTES]> for Head {
    fn from([high, middle, low, kind, flags, stream @ ..]: [u8; HEAD_BYTES]) -> Self {
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        // A stream's highest bit has no meaning.
        Self { length, kind, flags, stream: u32::from_be_bytes(stream) & u32::MAX >> 1 }
    }
}

impl Head {
    pub fn to_bytes(self) -> [u8; HEAD_BYTES] {
        let ([_, high, middle, low], [a, b, c, d]) =
            ((self.length as u32).to_be_bytes(), self.stream.to_be_bytes());
        [high, middle, low, self.kind, self.flags, a, b, c, d]
    }
}

/// Cuts one direction of a connection into frames.
#[derive(Default)]
pub struct Cutter {
    next: [u8; HEAD_BYTES],
    next_bytes: usize,
    head: Head,
    bytes_left: usize,
}

impl Cutter {
    pub fn after(preface_bytes: usize) -> Self {
        Self { bytes_left: preface_bytes, ..Self::default() }
    }

    /// Of the payload that is passing.
    pub fn bytes_left(&self) -> usize {
        self.bytes_left
    }

    pub fn is_between_frames(&self) -> bool {
        self.bytes_left == 0 && self.next_bytes == 0
    }

    /// Gives `hear` an empty piece as each frame begins, and then the pieces of its payload.
    pub fn cut(&mut self, mut bytes: &[u8], mut hear: impl FnMut(Head, &[u8])) {
        while let [byte, rest @ ..] = bytes {
            if self.bytes_left > 0 {
                let piece;
                (piece, bytes) = bytes.split_at(self.bytes_left.min(bytes.len()));
                self.bytes_left -= piece.len();
                hear(self.head, piece);
                continue;
            }
            (self.next[self.next_bytes], bytes) = (*byte, rest);
            self.next_bytes = (self.next_bytes + 1) % HEAD_BYTES;
            if self.next_bytes == 0 {
                self.head = Head::from(self.next);
                self.bytes_left = self.head.length;
                hear(self.head, &[]);
            }
        }
    }
}
