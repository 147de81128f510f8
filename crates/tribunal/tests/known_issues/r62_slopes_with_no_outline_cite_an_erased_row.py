"""R62. A customer is erased, added again, and scored with no record at payroll. That version is dropped, and every copy
of its outline is lost. Payroll's reasons for the decision should say that it had no record, or be refused."""
import json
from pathlib import Path
from rig import case, tribunal, wait_for
from small_world import SmallWorld


def check(folder):
    with SmallWorld(folder, "--set", "keep_versions=0") as trial:
        slopes, trainer = folder / "slopes.json", trial.folder / "nodes/payroll-trainer-0.toml"

        def reasons():
            options = ["--member", "payroll", "--version", 1, "--position", 0, "--out", slopes]
            done = trial.run("export slopes", *options, check=False)
            if done.returncode == 0:
                done = tribunal("reasons", "--config", trainer, "--slopes", slopes, "--json", "x", check=False)
            if done.returncode != 0:
                return "a refusal"
            return "no record" if json.loads(done.stdout)["notices"][0]["no_record"] else "the erased row"

        trial.run("train")
        trial.run("erase", "x")
        trial.update("bank", ["x"])
        trial.full_answer("x")
        for _ in range(2):
            trial.run("refresh")
        outline = trial.store("bank") / "models/outlines/1"
        wait_for(outline.exists, 60, "the outline")
        assert reasons() == "no record", "the reasons were not right while the outline was there"
        trial.kill(trial.select(role="coordinator"))
        outline.unlink()
        for coordinator in trial.select(role="coordinator"):
            Path(coordinator["data_dir"], "kept/models/outlines/1").unlink(missing_ok=True)
        given = reasons()
        return given != "the erased row", f"for a decision on no record, payroll gives {given}"


case(check)
