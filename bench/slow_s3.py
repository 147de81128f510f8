#!/usr/bin/env python3
"""An S3 server in memory, on loopback, whose calls take a chosen time. It checks no credentials.

    python3 bench/slow_s3.py FOLDER &
    tribunal up --store FOLDER/store.toml ...
    echo 20 300 > FOLDER/delay

Each call then takes 20 to 300 ms, evenly on a logarithmic scale, and has its effect half way through.
With `echo 1 500 2000 > FOLDER/tail`, 1% of them take 500 to 2,000 ms instead. While FOLDER/frozen exists, none has any effect.
With `echo 10 30 > FOLDER/rates`, each member's folder takes 10 MB a second and gives 30, and the bank's twice that.
FOLDER/moved has the bytes so far.
"""

import asyncio
import bisect
import collections
import contextlib
import itertools
import json
import random
import sys
import time
from email.utils import formatdate
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple
from urllib.parse import parse_qs, unquote, urlsplit


class Stored(NamedTuple):
    body: bytes
    tag: int
    written: float


objects: dict[str, Stored] = {}
tags = itertools.count()
names: list[str] = []
settings = {"delay": [0.0, 0.0], "tail": [0.0, 0.0, 0.0], "rates": [0.0, 0.0]}
moved: collections.Counter[str] = collections.Counter()
busy_until: dict[str, float] = {}
thawed = asyncio.Event()


def duration() -> float:
    percent, *tail = settings["tail"]
    least, most = tail if random.uniform(0, 100) < percent else settings["delay"]
    return least and least * (most / least) ** random.random() / 1000


async def move(target: str, is_put: bool, body: bytes) -> None:
    """Bodies pass one at a time, but one under 64 KB waits for no other."""
    line = f"{target.partition('?')[0].removeprefix('/bucket/').partition('/')[0]} {'put' if is_put else 'got'}"
    moved[line] += len(body)
    if (rate := settings["rates"][not is_put] * (1 + line.startswith("bank "))) and len(body) >= 1 << 16:
        busy_until[line] = max(busy_until.get(line, 0), time.monotonic()) + len(body) / rate / 1e6
        await asyncio.sleep(busy_until[line] - time.monotonic())


def listing(prefix: str, after: str) -> bytes:
    def line(name: str) -> str:
        body, tag, written = objects[name]
        date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(written))
        return f"<Key>{name}</Key><Size>{len(body)}</Size><ETag>{tag}</ETag><LastModified>{date}</LastModified>"

    first = max(bisect.bisect_left(names, prefix), bisect.bisect_right(names, after))
    found = itertools.takewhile(lambda name: name.startswith(prefix), names[first:])
    contents = "".join(f"<Contents>{line(name)}</Contents>" for name in found)
    return f"<ListBucketResult>{contents}</ListBucketResult>".encode()


def answer(method: str, target: str, headers: dict[str, str], body: bytes) -> tuple[int, str, bytes]:
    url = urlsplit(target)
    name = unquote(url.path[1:].partition("/")[2])
    if not name:
        query = parse_qs(url.query)
        return 200, "", listing(query.get("prefix", [""])[0], query.get("start-after", [""])[0])
    if method == "DELETE":
        if objects.pop(name, None):
            del names[bisect.bisect_left(names, name)]
        return 204, "", b""
    if method == "PUT":
        if name not in objects:
            bisect.insort(names, name)
        objects[name] = Stored(body, next(tags), time.time())
    if name not in objects:
        return 404, "", b"<Error><Code>NoSuchKey</Code></Error>"
    body, tag, written = objects[name]
    about = f"etag: {tag}\r\nlast-modified: {formatdate(written, usegmt=True)}\r\n"
    if "range" not in headers:
        return 200, about, b"" if method == "PUT" else body
    first, _, last = headers["range"].removeprefix("bytes=").partition("-")
    start, end = int(first), min(int(last or len(body)) + 1, len(body))
    if start >= len(body):
        return 416, "", b"<Error><Code>InvalidRange</Code></Error>"
    return 206, f"{about}content-range: bytes {start}-{end - 1}/{len(body)}\r\n", body[start:end]


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError), contextlib.closing(writer):
        while True:
            request, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
            method, target, _ = request.split()
            headers = {key.lower(): value for key, _, value in (line.partition(": ") for line in lines)}
            body = await reader.readexactly(int(headers.get("content-length", 0)))
            await move(target, True, body)
            half = duration() / 2
            await asyncio.sleep(half)
            await thawed.wait()
            status, about, body = answer(method, target, headers, body)
            await move(target, False, body)
            await asyncio.sleep(half)
            head = f"HTTP/1.1 {status} {HTTPStatus(status).phrase}\r\n{about}content-length: {len(body)}\r\n\r\n"
            writer.write(head.encode() + (b"" if method == "HEAD" else body))
            await writer.drain()


async def main(folder: Path) -> None:
    server = await asyncio.start_server(serve, "127.0.0.1", 0, backlog=4096, limit=1 << 22)
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    (folder / "key.toml").write_text("access_key_id = 'a'\nsecret_access_key = 'b'\n")
    (folder / "store.toml").write_text(f"url = 's3://bucket'\nendpoints = ['{url}']\ncredentials = '{folder}/key.toml'\n")
    while True:
        for name, numbers in settings.items():
            with contextlib.suppress(OSError, ValueError):
                read = [float(word) for word in (folder / name).read_text().split()]
                settings[name] = read if len(read) == len(numbers) else numbers
        (folder / ".moved").write_text(json.dumps(moved))
        (folder / ".moved").replace(folder / "moved")
        if (folder / "frozen").exists():
            thawed.clear()
        else:
            thawed.set()
        await asyncio.sleep(0.1)


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]).resolve()))
