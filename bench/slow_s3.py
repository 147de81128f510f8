#!/usr/bin/env python3
"""An S3 server in memory, on loopback, whose calls take a chosen time. It checks no credentials.

    python3 bench/slow_s3.py FOLDER &
    tribunal up --store FOLDER/store.toml ...
    echo 20 300 > FOLDER/delay

Each call then takes 20 to 300 ms, evenly on a logarithmic scale, and has its effect half way through.
"""

import asyncio
import contextlib
import itertools
import random
import sys
import time
from email.utils import formatdate
from pathlib import Path
from typing import NamedTuple
from urllib.parse import parse_qs, unquote, urlsplit


class Stored(NamedTuple):
    body: bytes
    tag: int
    written: float


objects: dict[str, Stored] = {}
tags = itertools.count()
delay_ms = [0.0, 0.0]


def listing(prefix: str) -> bytes:
    def line(name: str) -> str:
        body, tag, written = objects[name]
        date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(written))
        return f"<Key>{name}</Key><Size>{len(body)}</Size><ETag>{tag}</ETag><LastModified>{date}</LastModified>"

    names = sorted(name for name in objects if name.startswith(prefix))
    contents = "".join(f"<Contents>{line(name)}</Contents>" for name in names)
    return f"<ListBucketResult>{contents}</ListBucketResult>".encode()


def answer(method: str, target: str, headers: dict[str, str], body: bytes) -> tuple[int, str, bytes]:
    url = urlsplit(target)
    name = unquote(url.path[1:].partition("/")[2])
    if not name:
        return 200, "", listing(parse_qs(url.query).get("prefix", [""])[0])
    if method == "DELETE":
        objects.pop(name, None)
        return 204, "", b""
    if method == "PUT":
        objects[name] = Stored(body, next(tags), time.time())
    if name not in objects:
        return 404, "", b"<Error><Code>NoSuchKey</Code></Error>"
    body, tag, written = objects[name]
    about = f"etag: {tag}\r\nlast-modified: {formatdate(written, usegmt=True)}\r\n"
    if "range" not in headers:
        return 200, about, b"" if method == "PUT" else body
    first, _, last = headers["range"].removeprefix("bytes=").partition("-")
    start, end = int(first), min(int(last or len(body)) + 1, len(body))
    return 206, f"{about}content-range: bytes {start}-{end - 1}/{len(body)}\r\n", body[start:end]


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError), contextlib.closing(writer):
        while True:
            request, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
            method, target, _ = request.split()
            headers = {key.lower(): value for key, _, value in (line.partition(": ") for line in lines)}
            body = await reader.readexactly(int(headers.get("content-length", 0)))
            least, most = delay_ms
            half = least and least * (most / least) ** random.random() / 2000
            await asyncio.sleep(half)
            status, about, body = answer(method, target, headers, body)
            await asyncio.sleep(half)
            head = f"HTTP/1.1 {status} -\r\n{about}content-length: {len(body)}\r\n\r\n"
            writer.write(head.encode() + (b"" if method == "HEAD" else body))
            await writer.drain()


async def main(folder: Path) -> None:
    server = await asyncio.start_server(serve, "127.0.0.1", 0, backlog=4096)
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    (folder / "key.toml").write_text("access_key_id = 'a'\nsecret_access_key = 'b'\n")
    (folder / "store.toml").write_text(f"url = 's3://bucket'\nendpoints = ['{url}']\ncredentials = '{folder}/key.toml'\n")
    while True:
        with contextlib.suppress(OSError, ValueError):
            least, most = map(float, (folder / "delay").read_text().split())
            delay_ms[:] = least, most
        await asyncio.sleep(0.1)


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]).resolve()))
