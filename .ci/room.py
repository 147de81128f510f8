"""Keeps in a file how many tests may run at once, which is fewer while a virtual machine's host takes its processors.

    room.py FILE MOST

When it is ended it says how much the host took, since that explains tests that time out. See CI1 in journal/bugs.
"""

import signal
import sys
import time
from collections import deque
from pathlib import Path

PERIOD_S = 3
# Fewer tests make the host take less, so the worst of the last minute counts.
REMEMBERED = 20


def ticks() -> tuple[int, int]:
    """The processors' time that the host gave, and that it withheld."""
    user, nice, system, _idle, _disk, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return user + nice + system + irq + softirq, steal


def withheld(before: tuple[int, int], after: tuple[int, int]) -> float:
    given, taken = after[0] - before[0], after[1] - before[1]
    return taken / max(given + taken, 1)


def main(file: Path, most: int) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    shares = deque([0.0], maxlen=REMEMBERED)
    first = last = ticks()
    least = most
    try:
        while True:
            time.sleep(PERIOD_S)
            now = ticks()
            shares.append(withheld(last, now))
            last = now
            room = max(round(most * (1 - max(shares))), 1)
            least = min(least, room)
            file.with_suffix(".next").write_text(f"{room}\n")
            file.with_suffix(".next").replace(file)
    finally:
        print(f"The host withheld {withheld(first, last):.0%} of the processors. {least} to {most} tests ran at once.")


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
