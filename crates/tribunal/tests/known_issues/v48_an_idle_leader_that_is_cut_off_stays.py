"""V48. With no run under way, only the leading coordinator is cut off from payroll. The standby should take over, and
serve payroll's update. This needs root and nft, and runs in a network namespace of its own."""
import os, re, subprocess, sys, time, urllib.request
import pyarrow.parquet as pq
from rig import Trial, case, synth

if "inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, __file__, "inside"])


def leads(node):
    return re.search(rb"^tribunal_coordinator_leading\S* 1", urllib.request.urlopen(node["metrics"]).read(), re.M)


def check(folder):
    data, row = synth(folder / "data"), folder / "row.parquet"
    pq.write_table(pq.read_table(data / "payroll.parquet").slice(0, 1), row)
    with Trial(folder / "cluster", data, "--set", "serving.lease_seconds=5") as trial:
        trial.run("train")
        coordinators = trial.select(role="coordinator")
        trial.kill(coordinators)
        # The firewall knows each coordinator's packets by its group.
        for group, node in enumerate(coordinators, 47000):
            node["group"], node["command"] = group, ["setpriv", f"--regid={group}", "--clear-groups", *node["command"]]
        trial.start(coordinators)
        trial.run("update", "--member", "payroll", row)
        (leader,) = filter(leads, coordinators)
        ports = ",".join(node["address"].split(":")[1] for node in trial.select(member="payroll"))
        rule = f"meta skgid {leader['group']} tcp dport {{{ports}}} drop"
        subprocess.run(["nft", f"table inet cut {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)
        time.sleep(2)  # A question that was asked before the cut would still get its answer.
        try:
            trial.run("update", "--member", "payroll", row, timeout=70)
        except subprocess.TimeoutExpired:
            return False, f"the update is not served after 70 s, and {leader['name']} {'still leads' if leads(leader) else 'no longer leads'}"
        return True, "the update is served"


case(check)
