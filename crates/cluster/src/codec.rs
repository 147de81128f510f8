//! How gRPC messages are read. A limit on their bytes is not a limit on memory: two bytes can stand for an empty item
//! of a list, which takes hundreds once it is decoded. So the fields are counted first.
//!
//! Only the outermost are, so a message between organisations must have no list of messages further in.

use std::marker::PhantomData;

use bytes::{Buf, Bytes};
use prost::{
    DecodeError, Message,
    encoding::{DecodeContext, decode_key, skip_field},
};
use tonic::{
    Status,
    codec::{DecodeBuf, Decoder},
};
use tonic_prost::ProstEncoder;

/// A list of numbers counts as one.
const MAX_FIELDS: usize = 65_536;

pub struct Codec<Sent, Heard>(PhantomData<(Sent, Heard)>);

impl<Sent, Heard> Default for Codec<Sent, Heard> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Sent: Message + 'static, Heard: Message + Default + 'static> tonic::codec::Codec for Codec<Sent, Heard> {
    type Encode = Sent;
    type Decode = Heard;
    type Encoder = ProstEncoder<Sent>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(Default::default())
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<Sent, Heard: Message + Default> Decoder for Codec<Sent, Heard> {
    type Item = Heard;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf<'_>) -> Result<Option<Heard>, Status> {
        decode(message.copy_to_bytes(message.remaining())).map(Some)
    }
}

fn decode<Heard: Message + Default>(message: Bytes) -> Result<Heard, Status> {
    let (mut rest, malformed) = (&message[..], |error: DecodeError| Status::internal(error.to_string()));
    for _ in 0..=MAX_FIELDS {
        if rest.is_empty() {
            return Heard::decode(message).map_err(malformed);
        }
        let (tag, kind) = decode_key(&mut rest).map_err(malformed)?;
        skip_field(kind, tag, &mut rest, DecodeContext::default()).map_err(malformed)?;
    }
    Err(Status::internal(format!("a message may have at most {MAX_FIELDS} fields")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{ChangesFound, ChangesReply, MAX_MESSAGE_BYTES, RosterChange};

    #[test]
    fn a_long_list_of_empty_items_is_refused_before_it_is_decoded() {
        let one = ChangesReply { versions: vec![ChangesFound::default()], ..Default::default() };
        let repeated = |item: &[u8], times| Bytes::from(item.repeat(times));
        let reply = |times| decode::<ChangesReply>(repeated(&one.encode_to_vec(), times));
        assert_eq!(reply(2).unwrap().versions.len(), 2);
        let most = MAX_MESSAGE_BYTES / one.encoded_len();
        assert!(most * size_of::<ChangesFound>() > 2 << 30, "it would take over 2 GB");
        assert!(reply(most).is_err());

        let addition = RosterChange::list(&[charter::RosterChange::Added(7.into(), charter::Life::EMPTY)]);
        assert_eq!(RosterChange::parse_list(repeated(&addition, 3), 3).unwrap().len(), 3);
        assert!(RosterChange::parse_list(repeated(&addition, 4), 3).is_err());
    }
}
