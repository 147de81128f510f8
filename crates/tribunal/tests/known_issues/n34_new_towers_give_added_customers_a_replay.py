"""N34. The bank adds customers whom its table lacks, and no row of theirs ever changes. New towers should flag none."""
import pandas as pd
from rig import MEMBERS, Trial, case, synth

ON_ROSTER = 20_000


def check(folder):
    data = synth(folder / "data", ON_ROSTER + 6000)
    bank, table, rows = pd.read_parquet(data / "bank.parquet"), folder / "bank.parquet", folder / "rows.parquet"
    added = bank.customer_id[ON_ROSTER:]
    (data / "bank.parquet").unlink()
    (data / "bank.toml").write_text(f'source = "{table}"\ncontains_updates = 0\n')
    bank[:ON_ROSTER].to_parquet(table, index=False)
    with Trial(folder / "cluster", data, "--seed", 1, "--label-epsilon", "off") as trial:
        trial.run("train")
        for member in MEMBERS:
            whole = bank if member == "bank" else pd.read_parquet(data / f"{member}.parquet")
            whole[whole.customer_id.isin(added)].to_parquet(rows, index=False)
            trial.run("update", "--member", member, rows)
        # Fewer customers give other towers.
        bank[:ON_ROSTER].sample(frac=0.7, random_state=1).sort_index().to_parquet(table, index=False)
        trial.run("train")
        answers = trial.score_all(added[::2])
        count = sum(any(alert["kind"] == "replay" for alert in it["alerts"]) for it in answers)
        return count == 0, f"{count} of {len(answers)} added customers have a replay"


case(check)
