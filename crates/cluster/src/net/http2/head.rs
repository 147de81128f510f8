//! A request's head, checked by section 8 of RFC 9113. It stays as text, since a plain request needs no map of headers.

use std::ops::Range;

use http::{
    HeaderName, HeaderValue, Request, Uri, Version,
    uri::{Authority, Parts, Scheme},
};

use super::{
    frame::Reason,
    hpack::{Decoder, FIELD_BYTES},
};
use crate::net::{FAIL_OVER, public::MAX_HEAD_BYTES};

/// A head that is too large is still read to its end, for the sake of the decoder's table, unless it exceeds this.
const MAX_DISCARDED_BYTES: usize = 4 * MAX_HEAD_BYTES;
const USUAL_BYTES: usize = 320;

type Span = Option<Range<u16>>;

#[derive(Default)]
pub struct Head {
    /// The values of the pseudo-headers. From `fields` on, a line `name:value` for each of the others.
    text: Vec<u8>,
    fields: Option<u16>,
    method: Span,
    scheme: Span,
    authority: Span,
    path: Span,
    credentials: Span,
    pub can_fail_over: bool,
    pub body_bytes: Option<u64>,
}

pub enum Flaw {
    Malformed,
    TooLarge,
}

impl Head {
    /// The outer error ends the connection, and the inner one only the request.
    pub fn read(decoder: &mut Decoder, block: &[u8]) -> Result<Result<Self, Flaw>, Reason> {
        let mut head = Self { text: Vec::with_capacity(USUAL_BYTES), ..Self::default() };
        let (mut bytes, mut is_sound) = (0, true);
        let decoded = decoder.decode(block, |name, value| {
            bytes += name.len() + value.len() + FIELD_BYTES;
            is_sound = is_sound && (bytes >= MAX_HEAD_BYTES || head.add(name, value).is_some());
            (bytes <= MAX_DISCARDED_BYTES).then_some(())
        });
        match decoded {
            None if bytes > MAX_DISCARDED_BYTES => Err(Reason::EnhanceYourCalm),
            None => Err(Reason::Compression),
            _ if !is_sound => Ok(Err(Flaw::Malformed)),
            _ if bytes >= MAX_HEAD_BYTES => Ok(Err(Flaw::TooLarge)),
            _ => Ok(Ok(head)),
        }
    }

    fn add(&mut self, name: &[u8], value: &[u8]) -> Option<()> {
        let is_control = |byte: u8| (byte < b' ') & (byte != b'\t') | (byte == 0x7f);
        (!value.iter().fold(false, |any, &byte| any | is_control(byte))).then_some(())?;
        let start = self.text.len() as u16;
        if let [b':', name @ ..] = name {
            let span = match name {
                _ if self.fields.is_some() => return None,
                b"method" => &mut self.method,
                b"scheme" => &mut self.scheme,
                b"authority" => &mut self.authority,
                b"path" => &mut self.path,
                _ => return None,
            };
            self.text.extend_from_slice(value);
            return span.replace(start..self.text.len() as u16).is_none().then_some(());
        }
        self.fields.get_or_insert(start);
        for (part, end) in [(name, b':'), (value, b'\n')] {
            self.text.extend_from_slice(part);
            self.text.push(end);
        }
        match name {
            b"authorization" => {
                self.credentials.get_or_insert(start + name.len() as u16 + 1..self.text.len() as u16 - 1);
            }
            b"content-length" => {
                value.iter().all(u8::is_ascii_digit).then_some(())?;
                let length = str::from_utf8(value).ok()?.parse().ok()?;
                (*self.body_bytes.get_or_insert(length) == length).then_some(())?;
            }
            b"te" if value != b"trailers" => return None,
            b"" | b"connection" | b"keep-alive" | b"proxy-connection" | b"transfer-encoding" | b"upgrade" => {
                return None;
            }
            _ if name == FAIL_OVER.as_bytes() => self.can_fail_over = true,
            _ => {
                let is_usual = |byte: &u8| byte.is_ascii_lowercase() || *byte == b'-';
                (name.iter().all(is_usual) || HeaderName::from_lowercase(name).is_ok()).then_some(())?;
            }
        }
        Some(())
    }

    fn get(&self, span: &Span) -> Option<&[u8]> {
        span.as_ref().map(|span| &self.text[span.start.into()..span.end.into()])
    }

    pub fn can_be_trailers(&self) -> bool {
        [&self.method, &self.scheme, &self.authority, &self.path].iter().all(|span| span.is_none())
    }

    /// Its first `authorization`, if it is a sound `POST` to this path.
    pub fn credentials_of_post_to(&self, path: &str) -> Option<&[u8]> {
        let is_plain = self.get(&self.method)? == b"POST"
            && self.get(&self.path)? == path.as_bytes()
            && matches!(self.get(&self.scheme)?, b"http" | b"https")
            && self.get(&self.authority).is_none_or(|it| Authority::try_from(it).is_ok());
        self.get(&self.credentials).filter(|_| is_plain)
    }

    /// `None` if it is malformed. So is any `CONNECT`, since it has no path.
    pub fn to_request(&self) -> Option<Request<()>> {
        let (mut request, mut uri) = (Request::new(()), Parts::default());
        *request.version_mut() = Version::HTTP_2;
        *request.method_mut() = self.get(&self.method).filter(|it| *it != b"CONNECT")?.try_into().ok()?;
        let scheme = Scheme::try_from(self.get(&self.scheme)?).ok()?;
        if let Some(authority) = self.get(&self.authority) {
            (uri.scheme, uri.authority) = (Some(scheme), Some(authority.try_into().ok()?));
        }
        uri.path_and_query = Some(self.get(&self.path).filter(|it| !it.is_empty())?.try_into().ok()?);
        *request.uri_mut() = Uri::from_parts(uri).ok()?;
        let lines = self.fields.map_or(&[][..], |start| &self.text[start.into()..]);
        for line in lines.split_inclusive(|&byte| byte == b'\n') {
            let colon = line.iter().position(|&byte| byte == b':')?;
            let value = HeaderValue::from_bytes(&line[colon + 1..line.len() - 1]).ok()?;
            request.headers_mut().try_append(HeaderName::from_lowercase(&line[..colon]).ok()?, value).ok()?;
        }
        Some(request)
    }
}
