"""What each kind of night adds to a member's store, once the table before it has become a patch.

    python3 bench/archive.py TRIBUNAL [CUSTOMERS]
"""

import json
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PROGRAM, CUSTOMERS, COLUMNS = sys.argv[1], int(sys.argv[2]) if sys.argv[2:] else 100_000, 100
folder = tempfile.TemporaryDirectory()
data, cluster = Path(folder.name, "data"), Path(folder.name, "cluster")
random.seed(1)


def tribunal(*arguments):
    return subprocess.run([PROGRAM, *arguments, "--dir", cluster], check=True, capture_output=True, text=True).stdout


def new_row():
    return [random.randrange(10_000) for _ in range(COLUMNS)]


def write_files():
    def write(member, header, cells):
        lines = (f"{customer},{cells(customer)}\n" for customer in range(len(rows)))
        (data / f"{member}.csv").write_text(f"customer_id,{header}\n" + "".join(lines))

    write("bank", "debt,default", lambda at: f"{at % 97},{int(at * 7919 % 40_000 < rows[at][1])}")
    write("insurer", "claims", lambda at: at % 11)
    write("telecom", ",".join(f"c{at}" for at in range(COLUMNS)), lambda at: ",".join(map(str, rows[at])))


def change_rows():
    for at in random.sample(range(len(rows)), len(rows) // 100):
        rows[at] = new_row()
    rows.extend(new_row() for _ in range(len(rows) // 1000))


def change_a_column():
    for row in rows:
        row[0] = random.randrange(10_000)


def stored(pattern):
    return sum(file.stat().st_size for file in (cluster / "stores/telecom/sealed").glob(pattern))


def first_reasons():
    notices = json.loads(tribunal("reasons", "--json", "--version", "1", *map(str, range(50))))["notices"]
    return [[(reason["column"], reason["log_odds"]) for reason in notice["reasons"]] for notice in notices]


NIGHTS = [
    ("nothing changes", lambda: None, "refresh"),
    ("1% of rows change, and 0.1% are new", change_rows, "refresh"),
    ("one column changes for everyone", change_a_column, "refresh"),
    ("1% of rows change, with new bins and towers", change_rows, "train"),
]
data.mkdir()
rows = [new_row() for _ in range(CUSTOMERS)]
write_files()
tribunal("up", "--data", data, "--replicas", "1", "--label-epsilon", "off", "--detach")
try:
    tribunal("train")
    whole, reasons = stored("1/table/*") + stored("1/roster/*"), first_reasons()
    print(f"A whole table and its roster take {whole} bytes.")
    for run, (name, change, job) in enumerate(NIGHTS, 1):
        change()
        write_files()
        tribunal(job)
        while list((cluster / f"stores/telecom/sealed/{run}").glob("table/*")):
            time.sleep(0.5)
        patch, rest = stored(f"{run}/patch/*"), stored(f"{run}/preprocessing/*") + stored(f"{run}/towers/*")
        print(f"{name}: a patch of {patch / whole:.2%}, beside {rest} bytes of bins and towers")
        assert first_reasons() == reasons
finally:
    tribunal("down")
