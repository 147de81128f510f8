//! Parquet's hybrid of run lengths and packed bits, in which it keeps nulls and indices. Too few bytes give `None`.

use arrow_buffer::BooleanBuffer;
use bytes::Bytes;

pub(super) struct Hybrid {
    bytes: Bytes,
    /// The bits of each number.
    width: usize,
    run: Run,
    /// The numbers that the run still has.
    left: usize,
    /// The byte at which the next run begins.
    next: usize,
}

#[derive(Clone, Copy)]
enum Run {
    Repeated(u32),
    Packed { bit: usize },
}

impl Hybrid {
    pub fn new(bytes: Bytes, width: u8) -> Option<Self> {
        (width <= 32).then(|| Self { bytes, width: width.into(), run: Run::Repeated(0), left: 0, next: 0 })
    }

    /// Bare bits, as one packed run.
    pub fn of_bits(bytes: Bytes) -> Self {
        Self { width: 1, run: Run::Packed { bit: 0 }, left: 8 * bytes.len(), next: bytes.len(), bytes }
    }

    pub fn read(&mut self, count: usize, out: &mut Vec<u32>) -> Option<()> {
        let width = self.width;
        self.advance(count, |bytes, run, count| match run {
            Run::Repeated(number) => out.resize(out.len() + count, number),
            Run::Packed { bit } => {
                out.extend((0..count).map(move |at| number_at(bytes, bit + at * width, width)))
            }
        })
    }

    /// For a width of 1.
    pub fn into_bits(mut self, count: usize) -> Option<BooleanBuffer> {
        let (mut words, mut len, mut is_sound) = (vec![0u64; count / 64 + 2], 0, true);
        self.advance(count, |bytes, run, count| {
            for done in (0..count).step_by(32) {
                let width = 32.min(count - done);
                let bits = match run {
                    Run::Repeated(0) => 0,
                    Run::Repeated(number) => {
                        is_sound &= number == 1;
                        u32::MAX >> (32 - width)
                    }
                    Run::Packed { bit } => number_at(bytes, bit + done, width),
                };
                let placed = u128::from(bits) << (len % 64);
                words[len / 64] |= placed as u64;
                words[len / 64 + 1] = (placed >> 64) as u64;
                len += width;
            }
        })?;
        is_sound.then(|| BooleanBuffer::new(words.into(), 0, count))
    }

    pub fn skip(&mut self, count: usize) -> Option<()> {
        self.advance(count, |_, _, _| {})
    }

    #[inline]
    fn advance(&mut self, mut count: usize, mut visit: impl FnMut(&[u8], Run, usize)) -> Option<()> {
        while count > 0 {
            if self.left == 0 {
                self.begin_run()?;
            }
            let taken = count.min(self.left);
            visit(&self.bytes, self.run, taken);
            if let Run::Packed { bit } = &mut self.run {
                *bit += taken * self.width;
            }
            (count, self.left) = (count - taken, self.left - taken);
        }
        Some(())
    }

    #[inline(always)]
    fn begin_run(&mut self) -> Option<()> {
        let rest = self.bytes.get(self.next..)?;
        let header = &rest[..=rest.iter().take(5).position(|&byte| byte < 0x80)?];
        let (start, room) = (self.next + header.len(), rest.len() - header.len());
        let header = header.iter().rfold(0, |sum, &byte| sum << 7 | usize::from(byte & 0x7f));
        let (count, bit) = (header >> 1, 8 * start);
        let len = if header & 1 == 1 { count * self.width } else { self.width.div_ceil(8) };
        (self.run, self.left) = match header & 1 {
            _ if len > room => return None,
            1 => (Run::Packed { bit }, 8 * count),
            _ => (Run::Repeated(number_at(&self.bytes, bit, 8 * len)), count),
        };
        self.next = start + len;
        (self.left > 0).then_some(())
    }
}

#[inline(always)]
fn number_at(bytes: &[u8], bit: usize, width: usize) -> u32 {
    let word = match bytes.get(bit / 8..bit / 8 + 8) {
        Some(word) => u64::from_le_bytes(word.try_into().expect("it has eight bytes")),
        None => last_word(&bytes[bit / 8..]),
    };
    (word >> (bit % 8) & ((1 << width) - 1)) as u32
}

#[cold]
fn last_word(bytes: &[u8]) -> u64 {
    bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte))
}
