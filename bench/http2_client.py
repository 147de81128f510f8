#!/usr/bin/env python3
"""Keeps a gateway busy over HTTP/2 with a different customer in each request, which h2load cannot do.

    bench/http2_client.py URL CREDENTIALS BODIES SECONDS

BODIES has one request a line. It prints how many were answered. It fails if an answer is not a 200 for the customer that
its stream asked about, or differs from an earlier one for that customer.
"""

import multiprocessing
import selectors
import socket
import ssl
import struct
import sys
import time
from collections.abc import Iterator
from itertools import cycle
from pathlib import Path
from urllib.parse import urlsplit

PROCESSES, CONNECTIONS_EACH, STREAMS = 8, 2, 64
DATA, HEADERS, SETTINGS, WINDOW_UPDATE = 0, 1, 4, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4
STATUS_OK = 0x88
# A frame's length and kind, its flags, and its stream.
PREFIX = struct.Struct(">IBI")


def frame(kind: int, flags: int, stream: int, payload: bytes) -> bytes:
    return PREFIX.pack(len(payload) << 8 | kind, flags, stream) + payload


class Connection:
    def __init__(self, url: str, credentials: str, bodies: Iterator[bytes], answers: dict[bytes, bytes]) -> None:
        parts = urlsplit(url)
        self.socket = socket.create_connection((parts.hostname, parts.port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if parts.scheme == "https":
            trial = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            trial.check_hostname, trial.verify_mode = False, ssl.CERT_NONE
            trial.set_alpn_protocols(["h2"])
            self.socket = trial.wrap_socket(self.socket)
        self.bodies, self.answers, self.unread, self.stream, self.answered = bodies, answers, b"", -1, 0
        self.asked: dict[int, bytes] = {}
        # The first head spells four fields out, by their names' numbers in HPACK, and later ones refer to them.
        fields = (1, parts.netloc), (4, parts.path), (23, credentials), (31, "application/json")
        self.head = b"\x83\x87" + b"".join(bytes([0x40 | name, len(value)]) + value.encode() for name, value in fields)
        first, self.head = self.request(), b"\x83\x87\xc1\xc0\xbf\xbe"
        opening = frame(SETTINGS, 0, 0, b"") + frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30))
        requests = [first, *(self.request() for _ in range(STREAMS - 1))]
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + opening + b"".join(requests))

    def request(self) -> bytes:
        self.stream += 2
        body = self.asked[self.stream] = next(self.bodies)
        head = b"%b\x0f\x0d\x02%02d" % (self.head, len(body))
        return frame(HEADERS, END_HEADERS, self.stream, head) + frame(DATA, END_STREAM, self.stream, body)

    def take_answers(self) -> None:
        arrived = self.socket.recv(1 << 16)
        assert arrived, "the gateway hung up"
        data, at, requests = self.unread + arrived, 0, []
        while at + PREFIX.size <= len(data):
            length_and_kind, flags, stream = PREFIX.unpack_from(data, at)
            start, kind = at + PREFIX.size, length_and_kind & 0xFF
            if start + (length_and_kind >> 8) > len(data):
                break
            at = start + (length_and_kind >> 8)
            if kind == DATA:
                body, answer = self.asked.pop(stream), data[start:at]
                assert answer.startswith(body[:-1].replace(b" ", b"")), answer
                assert self.answers.setdefault(body, answer) == answer, answer
                self.answered += 1
                requests.append(self.request())
            elif kind == HEADERS:
                assert data[start] == STATUS_OK, data[start:]
            elif kind == SETTINGS and not flags & ACK:
                requests.append(frame(SETTINGS, ACK, 0, b""))
        self.unread = data[at:]
        self.socket.sendall(b"".join(requests))


def keep_asking(nth: int) -> int:
    url, credentials, file, seconds = sys.argv[1:]
    bodies = cycle(Path(file).read_bytes().splitlines()[nth::PROCESSES])
    answers: dict[bytes, bytes] = {}
    connections = [Connection(url, credentials, bodies, answers) for _ in range(CONNECTIONS_EACH)]
    selector, end = selectors.DefaultSelector(), time.monotonic() + float(seconds)
    for connection in connections:
        selector.register(connection.socket, selectors.EVENT_READ, connection)
    while time.monotonic() < end:
        for key, _ in selector.select(0.1):
            key.data.take_answers()
    return sum(connection.answered for connection in connections)


if __name__ == "__main__":
    with multiprocessing.Pool(PROCESSES) as pool:
        print(sum(pool.map(keep_asking, range(PROCESSES), chunksize=1)))
