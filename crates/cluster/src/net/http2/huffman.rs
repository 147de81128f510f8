//! The Huffman code of HPACK, from appendix B of RFC 7541. It is canonical, so the lengths determine it.

use std::sync::LazyLock;

/// The bits in each byte's code. The last is for the mark whose beginning pads a string.
const LENGTHS: [u8; 257] = [
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28, 28, 28,
    28, 28, 28, 28, 28, 28, 6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5, 5, 6, 6, 6, 6, 6,
    6, 6, 7, 8, 15, 6, 12, 10, 13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 8, 7,
    8, 13, 19, 13, 14, 6, 15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6, 6, 5, 6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7,
    15, 11, 14, 13, 28, 20, 22, 20, 20, 22, 22, 22, 23, 22, 23, 23, 23, 23, 23, 24, 23, 24, 24, 22, 23, 24,
    23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24, 22, 21, 20, 22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23,
    23, 21, 21, 22, 21, 23, 22, 23, 23, 20, 22, 22, 22, 23, 22, 22, 23, 26, 26, 20, 19, 22, 23, 22, 25, 26,
    26, 26, 27, 27, 26, 24, 25, 19, 21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26, 28, 27, 27, 27, 20, 24, 20,
    21, 22, 21, 21, 23, 22, 22, 25, 25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27,
    27, 27, 26, 30,
];

static CODES: LazyLock<Codes> = LazyLock::new(Codes::new);

#[derive(Clone, Copy)]
struct Code {
    /// From the highest bit down.
    bits: u32,
    length: u8,
    symbol: u16,
}

struct Codes {
    in_order: Vec<Code>,
    /// The lowest code that begins with each byte. For nearly all text that is the only one.
    by_first_byte: [Code; 256],
}

impl Codes {
    fn new() -> Self {
        let mut in_order =
            Vec::from_iter((0..).zip(LENGTHS).map(|(symbol, length)| Code { bits: 0, length, symbol }));
        in_order.sort_by_key(|code| code.length);
        let mut next = 0_u32;
        for code in &mut in_order {
            code.bits = next;
            next = next.wrapping_add(1 << (32 - code.length));
        }
        Self { by_first_byte: std::array::from_fn(|byte| search(&in_order, (byte as u32) << 24)), in_order }
    }

    #[inline]
    fn at_front_of(&self, bits: u32) -> Code {
        let code = self.by_first_byte[(bits >> 24) as usize];
        if code.length <= 8 { code } else { search(&self.in_order, bits) }
    }
}

fn search(in_order: &[Code], bits: u32) -> Code {
    in_order[in_order.partition_point(|code| code.bits <= bits) - 1]
}

/// Appends the text. `None` if it is padded with anything but fewer than eight ones.
pub fn decode(mut coded: &[u8], text: &mut Vec<u8>) -> Option<()> {
    let (codes, mut bits, mut count) = (&*CODES, 0_u64, 0);
    // No code has fewer than five bits.
    let start = text.len();
    text.resize(start + coded.len() * 8 / 5, 0);
    let mut room = text[start..].iter_mut();
    loop {
        if count < 32 {
            if let Some((word, rest)) = coded.split_first_chunk() {
                bits |= u64::from(u32::from_be_bytes(*word)) << (32 - count);
                (coded, count) = (rest, count + 32);
            } else {
                for &byte in std::mem::take(&mut coded) {
                    bits |= u64::from(byte) << (56 - count);
                    count += 8;
                }
            }
        }
        let Code { length, symbol, .. } = codes.at_front_of((bits >> 32) as u32);
        if length > count {
            let unused = room.len();
            text.truncate(text.len() - unused);
            return (count < 8 && bits.leading_ones() == u32::from(count)).then_some(());
        }
        *room.next()? = symbol.try_into().ok()?;
        (bits, count) = (bits << length, count - length);
    }
}
