"""Tries the public surface as an unfriendly stranger would: odd consortia, bad files, bad flags, bad requests."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import promises
import world
from cluster import BINARY, Cluster, alive, tribunal, wait_until
from faults import corrupt

IDS = world.roster(2000)


class Scratch(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="tribunal hostile ")))
        self.data = self.folder / "data"
        world.write(self.data, IDS)

    def up(self, *flags, name="cluster"):
        return self.enterContext(Cluster(self.folder / name, self.data, "--deadline-ms", 2000, *flags))

    def succeeds(self, outcome):
        self.assertNotIn("error", outcome)
        return outcome

    def fails(self, done, *words):
        self.assertIn(done.returncode, (1, 2), done)
        for word in words:
            self.assertIn(word, done.stderr)

    def serves(self, cluster, members=world.MEMBERS, cutoff=0.12):
        for gateway in range(len(cluster.gateways)):
            answers = cluster.explain(IDS, gateway)
            self.assertEqual(len(answers), len(IDS))
            for answer in answers.values():
                self.assertEqual(answer, answer | promises.verdict(answer["panels"], members, cutoff))
        self.assertEqual(cluster.panics(), [])


class Consortia(Scratch):
    def test_three_to_eight_members_and_any_label_holder(self):
        names = ["lender", "acme-pay", "bank", "shop_2", "e", "zeta", "Water", "gas"]
        for count, replicas, cutoff, epsilon in [(3, 3, 0.05, "off"), (4, 1, 0.5, 0.1), (8, 1, 0.12, 8)]:
            with self.subTest(count):
                shutil.rmtree(self.data)
                world.write(self.data, IDS, members=names[:count])
                cluster = self.up("--replicas", replicas, "--cutoff", cutoff, "--label-epsilon", epsilon, name=str(count))
                self.assertEqual(len(cluster.nodes), 1 + replicas * (2 + 2 * count))
                self.succeeds(cluster.json("train"))
                self.serves(cluster, names[:count], cutoff)

    def test_the_model_follows_the_seed_and_not_the_cores_paths_or_row_order(self):
        def digest(cluster):
            return self.succeeds(cluster.json("train"))["model_digest"]

        expected = digest(self.up("--seed", 7))
        self.assertNotEqual(digest(self.up(name="unseeded")), expected)
        for file in self.data.iterdir():
            header, *rows = file.read_text().splitlines()
            file.write_text("\n".join([header] + rows[::-1]))
        two_cores = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))]
        with Cluster("relative", "./data/", "--seed", 7, cwd=self.folder, prefix=two_cores) as cluster:
            node = cluster.of("gateway")[0]
            os.kill(node["pid"], signal.SIGKILL)
            wait_until(lambda: not alive(node["pid"]), 10)
            cluster.restart(node)
            self.assertEqual(digest(cluster), expected)
            self.serves(cluster)
            os.kill(node["pid"], signal.SIGSTOP)
        self.assertEqual(cluster.left, [])

    def test_two_trains_share_one_run_and_killing_one_ends_nothing(self):
        cluster = self.up()
        with ThreadPoolExecutor() as pool:
            outcomes = pool.map(lambda _: self.succeeds(cluster.json("train", "--epochs", 50)), range(3))
            self.assertEqual([outcome["version"] for outcome in outcomes], [1, 1, 1])
        doomed = cluster.spawn("train", "--epochs", 50)
        self.assertTrue(wait_until(lambda: cluster.json("status")["training"]["run"] == 2, 30))
        doomed.send_signal(signal.SIGINT)
        doomed.wait()
        self.assertTrue(wait_until(lambda: cluster.json("status")["version"] == 2, 120))

    def test_up_again_keeps_the_version_or_says_why_not(self):
        cluster = self.up()
        self.succeeds(cluster.json("train"))
        self.fails(cluster.run("up", "--data", self.data, "--detach"))
        self.serves(cluster)
        self.assertEqual([cluster.run("down").returncode for _ in range(2)], [0, 0])
        self.fails(cluster.run("status", timeout=60))
        again = cluster.run("up", "--data", self.data, "--detach")
        self.assertTrue(cluster.json("status").get("version") == 1 or again.returncode and again.stderr, again)

    def test_interrupting_demo_or_up_leaves_nothing(self):
        for args in [["demo"], ["up", "--dir", self.folder / "attached", "--data", self.data]]:
            for how in (signal.SIGINT, signal.SIGTERM):
                with self.subTest(args[0], how=how):
                    shutil.rmtree(self.folder / "attached", ignore_errors=True)
                    parent = subprocess.Popen([BINARY, *args], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

                    def children():
                        return subprocess.run(["pgrep", "-P", str(parent.pid)], capture_output=True, text=True).stdout.split()

                    nodes = wait_until(lambda: len(children()) >= 15, 60) and not time.sleep(1) and children()
                    parent.send_signal(how)
                    parent.wait(30)
                    self.assertTrue(nodes and wait_until(lambda: not any(map(alive, nodes)), 10))


class Distrust(Scratch):
    def test_a_poisoner_moves_no_panel_that_it_is_not_on_and_no_certified_prediction(self):
        def answers(name):
            with Cluster(self.folder / name, self.data, "--seed", 1, "--replicas", 1, "--label-epsilon", "off") as cluster:
                self.succeeds(cluster.json("train", "--epochs", 20))
                return cluster.explain(IDS)

        honest = answers("honest")
        labels = [row.split(",") for row in (self.data / "bank.csv").read_text().splitlines()[1:]]
        # The poisoner knows the labels, earns trust with them, and lies about a tenth of the customers.
        poison = [f"{row[0]},{int(row[-1] == '1') ^ (n % 10 == 0)},{['1e38', 'NaN', '-inf'][n % 3]}" for n, row in enumerate(labels)]
        (self.data / "telecom.csv").write_text("\n".join(["customer_id,tell,wild"] + poison[100:]))
        poisoned = answers("poisoned")
        self.assertEqual((len(honest), len(poisoned)), (len(IDS), len(IDS)))
        for customer, before in honest.items():
            after = poisoned[customer]
            for one, other in zip(before["panels"], after["panels"]):
                self.assertTrue(one == other or "telecom" in one["members"])
            if "certified" in (before["status"], after["status"]):
                self.assertEqual(before["prediction"], after["prediction"])
            self.assertTrue(after["risk_bounds"][0] <= before["risk"] <= after["risk_bounds"][1])
        self.assertTrue(any(honest[customer]["prediction"] != poisoned[customer]["prediction"] for customer in honest))

    def test_a_members_values_reach_nobody_else_even_in_errors(self):
        canary, file = b"CANARY", self.data / "telecom.csv"
        good = file.read_bytes().replace(b"north", canary)
        file.write_bytes(good)
        cluster = self.up("--replicas", 1)
        said = [cluster.run("train").stderr]
        for row in [b"1,CANARY,CANARY,3,4,5,6,7,north,CANARY,7", b"1,CANARY", b"1,\xffCANARY,2,3,4,5,6,7,north,,7",
                    b"CANARY,1,2,3,4,5,6,7,north,,7", b'1,"CANARY']:
            file.write_bytes(good + row + b"\n")
            said += [cluster.run(command, timeout=40).stderr for command in ("refresh", "train")]
        cluster.run("down")
        self.assertEqual([text for text in said if "CANARY" in text], [])
        holders = [str(path.relative_to(cluster.folder)) for path in cluster.folder.rglob("*")
                   if path.is_file() and canary in path.read_bytes()]
        self.assertEqual([path for path in holders if "telecom" not in path], [])


class LostState(Scratch):
    """What docs/recovery.md says of the stores and the ledger's file, which lie outside any node's disk."""

    def crash(self, cluster, meanwhile):
        for node in cluster.nodes:
            os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: not any(alive(node["pid"]) for node in cluster.nodes), 10)
        for node in cluster.nodes:
            shutil.rmtree(node["data_dir"], ignore_errors=True)
        meanwhile()
        for node in cluster.nodes:
            cluster.restart(node)

    def test_a_run_survives_an_empty_store_and_a_corrupt_one(self):
        expected = self.succeeds(self.up("--seed", 1, "--replicas", 1, name="calm").json("train", "--epochs", 400))
        cluster = self.up("--seed", 1)
        with ThreadPoolExecutor() as pool:
            outcome = pool.submit(cluster.json, "train", "--epochs", 400)
            self.assertTrue(wait_until(lambda: cluster.json("status")["training"]["committed_step"] > 0, 60))
            stores = cluster.folder / "stores"
            self.crash(cluster, lambda: (shutil.rmtree(stores / "telecom"), corrupt(stores / "payroll")))
            self.assertEqual(self.succeeds(outcome.result())["model_digest"], expected["model_digest"])
        self.serves(cluster)

    def test_an_old_ledger_serves_no_old_version(self):
        cluster = self.up()
        ledger, backup = cluster.folder / "stores/ledger.redb", self.folder / "backup"
        self.succeeds(cluster.json("train"))
        self.crash(cluster, lambda: shutil.copy(ledger, backup))
        self.assertEqual(self.succeeds(cluster.json("train"))["version"], 2)
        self.crash(cluster, lambda: shutil.copy(backup, ledger))
        self.assertTrue(wait_until(lambda: cluster.json("status").get("training", {}).get("state") == "halted", 30))
        self.assertFalse(wait_until(lambda: cluster.explain([0]), 5))
        self.assertEqual(cluster.run("restore-ledger").returncode, 0)
        self.assertEqual(wait_until(lambda: cluster.explain([0]), 30)["0"]["version"], 2)
        self.assertEqual(self.succeeds(cluster.json("train"))["version"], 3)


class BadInput(Scratch):
    def test_bad_flags(self):
        up = ["up", "--dir", self.folder / "never", "--detach", "--data"]
        self.addCleanup(tribunal, "down", "--dir", self.folder / "never")
        synth = ["synth", "--out", self.folder / "synth", "--customers"]
        for count in (2, 9):
            world.write(self.folder / str(count), IDS[:50], members=[f"m{n}" for n in range(count)])
        (self.folder / "node.toml").write_text("surprise = 1")
        for word, args in [
            ("nowhere", up + ["nowhere"]), ("3", up + [self.folder / "2"]), ("8", up + [self.folder / "9"]),
            ("replicas", up + [self.data, "--replicas", 0]), ("surprise", up + [self.data, "--set", "surprise=1"]),
            *[("cut", up + [self.data, f"--cutoff={bad}"]) for bad in (-1, 2, "nan")],
            *[("epsilon", up + [self.data, f"--label-epsilon={bad}"]) for bad in (0, -1, "nan", "inf", "maybe")],
            ("customers", synth + [0]), ("features", synth + [9, "--features", 0]), ("shared", synth + [9, "--shared", 2]),
            ("node.toml", ["node", "--config", self.folder / "node.toml"]),
            *[("nowhere", [command, "--dir", "nowhere"]) for command in ("train", "refresh", "status", "down")],
        ]:
            with self.subTest(args):
                self.fails(tribunal(*args, timeout=30), word)

    def test_bad_files_are_named_and_the_version_stays_served(self):
        cluster = self.up("--replicas", 1)
        self.fails(cluster.run("refresh", timeout=30), "train")
        self.succeeds(cluster.json("train"))

        def first_row(edit):
            return lambda lines: [lines[0], edit(lines[1])] + lines[2:]

        def with_id(customer):
            return first_row(lambda row: customer + row[row.index(","):])

        for member, word, spoil in [
            ("telecom", "telecom", lambda lines: lines + lines[-1:]), ("bank", "bank", lambda lines: lines + lines[-1:]),
            *[("payroll", "customer_id", with_id(bad)) for bad in ("", "-1", "abc", "1.5", str(2**64))],
            *[("bank", "default", first_row(lambda row, bad=bad: row[:row.rindex(",") + 1] + bad)) for bad in ("2", "0.5", "yes")],
            ("bank", "default", lambda lines: [line.rpartition(",")[0] for line in lines]),
            ("insurer", "customer_id", lambda lines: [lines[0].replace("customer_id", "id")] + lines[1:]),
            ("insurer", "insurer", first_row(lambda row: row + ",1,2")), ("retailer", "retailer", lambda lines: ["\0\1\2"]),
            ("retailer", "retailer", lambda lines: []), ("bank", "bank", lambda lines: lines[:1]),
        ]:
            file = self.data / f"{member}.csv"
            good = file.read_text()
            file.write_text("".join(line + "\n" for line in spoil(good.splitlines())))
            for command in ("train", "refresh"):
                # A refresh reads no labels.
                if (command, word) != ("refresh", "default"):
                    with self.subTest(command, member=member, lines=file.read_text()[:150]):
                        self.fails(cluster.run(command, timeout=40), word, member)
            file.write_text(good)
        self.assertEqual(cluster.json("status")["version"], 1)
        self.serves(cluster)
        self.succeeds(cluster.json("train"))

    def test_strange_values_and_new_customers_are_served(self):
        cluster = self.up("--replicas", 1)
        self.succeeds(cluster.json("train"))
        for customer, number in enumerate(["NaN", "inf", "-inf", "1e308", "-1e-320", ""], start=1):
            with open(self.data / "bank.csv", "a") as file:
                file.write(f"{customer},{number},{number},{number},never seen é,,8,\n")
        for command in ("refresh", "train"):
            self.succeeds(cluster.json(command))
            self.assertEqual(len(cluster.explain(range(1, 7))), 6)

    def test_bad_requests(self):
        cluster = self.up()

        def post(path, body, headers=None):
            return cluster.post(cluster.connect(), path, body, headers)

        known = {"customer_id": str(IDS[1])}
        self.assertIsNone(cluster.json("status")["version"])
        self.assertEqual(post("/v1/score", known)[0], 503)
        self.assertEqual(post("/v1/score/batch", {"customer_ids": ["0"]})[1]["answers"][0]["status"], "refused")
        self.succeeds(cluster.json("train"))
        for token in ({}, {"Authorization": "Bearer "}, {"Authorization": f"Bearer {cluster.token[:-1]}"}):
            self.assertEqual([post(path, known, token)[0] for path in ("/v1/score", "/v1/score/batch")], [401, 401])
        ids = [None, [], -1, 1.5, "", "-1", "1e3", "0x1", "٤", str(2**64), "9" * 500]
        for path, body in [
            *[("/v1/score", {"customer_id": bad}) for bad in ids], *[("/v1/score/batch", {"customer_ids": ["0", bad]}) for bad in ids],
            *[("/v1/score", bad) for bad in (b"", b"{", b"\xff\xfe", b"[" * 9000, {}, [], known | {"explain": "yes"})],
            ("/v1/score/batch", {"customer_ids": "0"}), ("/v1/score/batch", {"customer_ids": ["0"] * 200_000}),
            ("/v1/score", b" " * 3_000_000), ("/v1/score", b" " * 50_000_000),
        ]:
            with self.subTest(path, body=str(body)[:60], size=len(str(body))):
                self.assertIn(post(path, body)[0], (400, 413))
        self.assertEqual(post("/v1/score", {"customer_id": "12345"})[0], 404)
        self.assertEqual(post("/v1/score/batch", {"customer_ids": []}), (200, {"answers": []}))
        self.assertEqual(len(post("/v1/score/batch", {"customer_ids": ["0"] * 1000})[1]["answers"]), 1000)
        scored = cluster.run("score", 0, IDS[1], 12345).stdout.splitlines()
        self.assertEqual([json.loads(line)["status"] == "refused" for line in scored], [False, False, True])
        self.fails(cluster.run("score", "abc"), "abc")
        self.fails(cluster.run("train", "--epochs", 0), "epochs")
        self.fails(cluster.run("rollback", "--to", 99, timeout=30), "99")
        self.fails(cluster.run("load", "--trace", self.data / "bank.csv"), "bank.csv")
        self.fails(cluster.run("load", "--rate", 0, "--seconds", 1), "rate")
        for node in cluster.nodes:
            self.assertTrue(urllib.request.urlopen(node["metrics"]).read(), node["name"])
        self.serves(cluster)

    def test_overload_is_refused(self):
        cluster = self.up("--replicas", 1, "--max-per-second", 20)
        self.succeeds(cluster.json("train"))
        connection = cluster.connect()
        replies = [cluster.post(connection, "/v1/score", {"customer_id": "0"}) for _ in range(500)]
        self.assertEqual({(code, answer["status"] == "refused") for code, answer in replies}, {(200, False), (429, True)})


if __name__ == "__main__":
    unittest.main()
