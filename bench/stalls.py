"""Prints when this machine, or its way to others, stood still. Run it as root beside a load, to tell a host's delays from ours.

    stalls.py [HOST...]

Each core has a timer of real-time priority, which no ordinary process can delay. Each HOST is pinged 50 times a second, and its
kernel replies. A line of JSON says when each wait of over 20 ms began, and how long it took. A lost ping prints nothing.
Once a second, another lists the round trips to each HOST, in µs.
"""

import json
import os
import select
import socket
import struct
import sys
import time
from multiprocessing import Process

TICK_S, PING_S, NOTABLE_S = 0.005, 0.020, 0.020
ECHO, REQUEST, REPLY, IP_HEADER = struct.Struct("!BxH4xd"), 8, 0, 20


def note(what: str, since: float) -> None:
    if (waited := time.time() - since) > NOTABLE_S:
        print(json.dumps({"unix": round(since, 3), "what": what, "ms": round(1000 * waited)}), flush=True)


def tick(core: int) -> None:
    os.sched_setaffinity(0, [core])
    while True:
        due = time.time() + TICK_S
        time.sleep(TICK_S)
        note(f"core {core}", due)


def ping(host: str) -> None:
    line = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    address, trips = socket.gethostbyname(host), list[int]()
    while True:
        if len(trips) * PING_S >= 1:
            print(json.dumps({"unix": round(time.time(), 3), "what": host, "trips_us": sorted(trips)}), flush=True)
            trips.clear()
        sent = time.time()
        checksum = -int.from_bytes(ECHO.pack(REQUEST, 0, sent)) % 0xFFFF
        line.sendto(ECHO.pack(REQUEST, checksum, sent), (address, 0))
        while select.select([line], [], [], max(0, sent + PING_S - time.time()))[0]:
            packet, (sender, _) = line.recvfrom(IP_HEADER + ECHO.size)
            if sender == address and packet[IP_HEADER] == REPLY:
                since = ECHO.unpack_from(packet, IP_HEADER)[2]
                trips.append(round(1e6 * (time.time() - since)))
                note(host, since)


if __name__ == "__main__":
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    for number in os.sched_getaffinity(0):
        Process(target=tick, args=[number]).start()
    for name in sys.argv[1:]:
        Process(target=ping, args=[name]).start()
