//! HTTP/2's frames, from sections 4 and 6 of RFC 9113. Whatever is wrong with a frame by itself is found here.

/// The largest payload that either end may send, unless the other's settings allow more. Ours never do.
pub const MAX_PAYLOAD_BYTES: usize = 16 << 10;
/// A payload's length, the frame's kind, its flags and its stream.
pub const PREFIX_BYTES: usize = 9;
/// The highest number of a stream, and the largest window.
pub const MAX_NUMBER: u32 = (1 << 31) - 1;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const PRIORITY: u8 = 2;
pub const RESET: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const PING: u8 = 6;
pub const GO_AWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const END_STREAM: u8 = 0x1;
pub const ACK: u8 = 0x1;
pub const END_HEADERS: u8 = 0x4;
pub const PADDED: u8 = 0x8;
pub const HAS_PRIORITY: u8 = 0x20;

pub const HEADER_TABLE_SIZE: u16 = 1;
pub const ENABLE_PUSH: u16 = 2;
pub const MAX_CONCURRENT_STREAMS: u16 = 3;
pub const INITIAL_WINDOW_SIZE: u16 = 4;
pub const MAX_FRAME_SIZE: u16 = 5;
pub const MAX_HEADER_LIST_SIZE: u16 = 6;

/// Why a stream or a connection ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    NoError = 0,
    Protocol = 1,
    Internal = 2,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    RefusedStream = 7,
    Compression = 9,
    EnhanceYourCalm = 11,
}

pub enum Frame<'a> {
    /// `counted_bytes` includes the padding.
    Data {
        stream: u32,
        data: &'a [u8],
        counted_bytes: usize,
        ends_stream: bool,
    },
    Headers {
        stream: u32,
        block: &'a [u8],
        ends_head: bool,
        ends_stream: bool,
    },
    Continuation {
        stream: u32,
        block: &'a [u8],
        ends_head: bool,
    },
    Reset {
        stream: u32,
    },
    /// Each is the last of its name, but for the table's size, which is the least.
    Settings {
        table_bytes: Option<u32>,
        window_bytes: Option<u32>,
    },
    Ping(&'a [u8]),
    Pong(&'a [u8]),
    GoAway,
    /// Stream 0 is the whole connection.
    WindowUpdate {
        stream: u32,
        bytes: u32,
    },
    Ignored,
}

pub fn require(holds: bool, otherwise: Reason) -> Result<(), Reason> {
    if holds { Ok(()) } else { Err(otherwise) }
}

/// Takes a frame from the front, if all of one is there.
pub fn take<'a>(bytes: &mut &'a [u8]) -> Result<Option<Frame<'a>>, Reason> {
    let Some((&[l0, l1, l2, kind, flags, ref stream @ ..], mut rest)) =
        bytes.split_first_chunk::<PREFIX_BYTES>()
    else {
        return Ok(None);
    };
    let length = u32::from_be_bytes([0, l0, l1, l2]) as usize;
    require(length <= MAX_PAYLOAD_BYTES, Reason::FrameSize)?;
    let Some(payload) = rest.split_off(..length) else { return Ok(None) };
    *bytes = rest;
    parse(kind, flags, number(stream), payload).map(Some)
}

fn parse(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Result<Frame<'_>, Reason> {
    let (has, length) = (|flag| flags & flag != 0, payload.len());
    let (fits_stream, fits_length) = match kind {
        DATA | HEADERS | CONTINUATION => (stream != 0, true),
        PRIORITY => (stream != 0, length == 5),
        RESET => (stream != 0, length == 4),
        SETTINGS => (stream == 0, if has(ACK) { length == 0 } else { length % 6 == 0 }),
        PUSH_PROMISE => (false, true),
        PING => (stream == 0, length == 8),
        GO_AWAY => (stream == 0, length >= 8),
        WINDOW_UPDATE => (true, length == 4),
        _ => (true, true),
    };
    require(fits_stream, Reason::Protocol)?;
    require(fits_length, Reason::FrameSize)?;
    let unpadded = || match payload {
        _ if !has(PADDED) => Some(payload),
        [padding, rest @ ..] => rest.get(..rest.len().checked_sub((*padding).into())?),
        [] => None,
    };
    let (ends_head, ends_stream) = (has(END_HEADERS), has(END_STREAM));
    let frame = match kind {
        DATA => unpadded().map(|data| Frame::Data { stream, data, counted_bytes: length, ends_stream }),
        HEADERS => unpadded()
            .and_then(|rest| if has(HAS_PRIORITY) { after_priority(stream, rest) } else { Some(rest) })
            .map(|block| Frame::Headers { stream, block, ends_head, ends_stream }),
        CONTINUATION => Some(Frame::Continuation { stream, block: payload, ends_head }),
        PRIORITY => after_priority(stream, payload).map(|_| Frame::Ignored),
        RESET => Some(Frame::Reset { stream }),
        SETTINGS if !has(ACK) => return settings(payload),
        PING => Some(if has(ACK) { Frame::Pong(payload) } else { Frame::Ping(payload) }),
        GO_AWAY => Some(Frame::GoAway),
        WINDOW_UPDATE => {
            payload.first_chunk().map(|bytes| Frame::WindowUpdate { stream, bytes: number(bytes) })
        }
        _ => Some(Frame::Ignored),
    };
    frame.ok_or(Reason::Protocol)
}

/// Priorities are not followed, but no stream may depend on itself.
fn after_priority(stream: u32, bytes: &[u8]) -> Option<&[u8]> {
    let ([parent @ .., _weight], rest) = bytes.split_first_chunk::<5>()?;
    (number(parent) != stream).then_some(rest)
}

fn settings(payload: &[u8]) -> Result<Frame<'_>, Reason> {
    let (mut table_bytes, mut window_bytes) = (None::<u32>, None);
    for &[high, low, ref value @ ..] in payload.as_chunks::<6>().0 {
        let value = u32::from_be_bytes(*value);
        match u16::from_be_bytes([high, low]) {
            HEADER_TABLE_SIZE => table_bytes = Some(value.min(table_bytes.unwrap_or(value))),
            ENABLE_PUSH => require(value <= 1, Reason::Protocol)?,
            INITIAL_WINDOW_SIZE if value > MAX_NUMBER => return Err(Reason::FlowControl),
            INITIAL_WINDOW_SIZE => window_bytes = Some(value),
            MAX_FRAME_SIZE => require((1 << 14..1 << 24).contains(&value), Reason::Protocol)?,
            _ => {}
        }
    }
    Ok(Frame::Settings { table_bytes, window_bytes })
}

fn number(bytes: &[u8; 4]) -> u32 {
    u32::from_be_bytes(*bytes) & MAX_NUMBER
}

#[inline]
pub fn put(out: &mut Vec<u8>, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
    let ([_, l0, l1, l2], [s0, s1, s2, s3]) = ((payload.len() as u32).to_be_bytes(), stream.to_be_bytes());
    out.extend_from_slice(&[l0, l1, l2, kind, flags, s0, s1, s2, s3]);
    out.extend_from_slice(payload);
}

pub fn put_head(out: &mut Vec<u8>, stream: u32, mut block: &[u8], ends_stream: bool) {
    let (mut kind, mut flags) = (HEADERS, if ends_stream { END_STREAM } else { 0 });
    while block.len() > MAX_PAYLOAD_BYTES {
        put(out, kind, flags, stream, &block[..MAX_PAYLOAD_BYTES]);
        (kind, flags, block) = (CONTINUATION, 0, &block[MAX_PAYLOAD_BYTES..]);
    }
    put(out, kind, flags | END_HEADERS, stream, block);
}

pub fn put_reset(out: &mut Vec<u8>, stream: u32, reason: Reason) {
    put(out, RESET, 0, stream, &(reason as u32).to_be_bytes());
}

/// No stream after `last_stream` has been begun, or will be.
pub fn put_go_away(out: &mut Vec<u8>, last_stream: u32, reason: Reason) {
    put(out, GO_AWAY, 0, 0, [last_stream, reason as u32].map(u32::to_be_bytes).as_flattened());
}
