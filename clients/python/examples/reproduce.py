"""The whole model in NumPy: from the members' Parquet files and exported weights to the served risks.

    python reproduce.py CHARTER DATA WEIGHTS CUSTOMER...

WEIGHTS holds `heads.safetensors`, and for each member a folder from `tribunal export towers`. In a real
consortium nobody has all of that: each member runs `embed`, and the bank runs `judge`.
It reads one plain Parquet file for each member, and gives the risk of an application that has no fields.

`docs/interfaces.md` gives the tensors' shapes. The rest of the format is this:

- Heads are in the panels' order: the combinations of the charter's members, then the bench. A member's
  towers are in the same order, for the panels that seat it.
- Under the anchored layer the bank alone comes first, and then the bank with each other member, whose
  head reads the bank's first tower as a third input. With `scores` that head gives `H - b`, or the tensor
  `no_record` does if the member's value is 0.
- The towers' `hidden.weight` is rounded to 16 bits before use, as in `rounded`.
- A tower's output `z` is squashed to `z / sqrt(1 + z * z)`, rounded to the nearest of 15 even levels from
  -1 to 1 (7 with `rich`, and 255 for the bank), and sealed in 127ths. Towers with a tensor `blank` give 0
  for those inputs, and otherwise the middle of one of 30 equal parts.
- The heads' file also has the scalar `base_log_odds`, from which `drivers` are measured, and 33
  `application.<place>.<name>.quantiles` for each application field. A field's input is its value's rank
  among them, interpolated, from -1 to 1, and is 0 if it is left out.
  With products, each `product.<name>` then gives an input, in the order of the names: 1 for that product and 0
  for another, less the first number in the tensor.
- `preprocessing.json` lists the columns in the order of their inputs. `numbers` are pairs of a bin's
  highest value and its score in 32nds, where null is 0. `categories` are XXH3-64 hashes of the frequent
  names, which are one-hot. `codes` are the scores of numbers such as 9999, each of which has a mark of its
  own, and then counts as 0. `null_codes` are the numbers, dates and words that the table declared `missing`.
"""

import json
import sys
import tomllib
from itertools import combinations
from pathlib import Path

import numpy as np
import pandas as pd
from safetensors.numpy import load_file
from xxhash import xxh3_64_intdigest

MISSING, OTHER, FIRST_FREQUENT = 0, 1, 2
# The sealed levels on each side of zero, for each `top_layer` and `privacy.disclosure`, and for the label holder.
LEVELS = {"panels": {"scores": 7, "rich": 3}, "anchored": {"scores": 15, "rich": 3}}
LABEL_HOLDER_LEVELS = 127
ANCHOR = {"weight": 0.8, "max_fall": 0.3, "max_rise": 0.4}
NULLS = {b"", b"NA", b"N/A", b"#N/A", b"NULL", b"null", b"NaN", b"nan", b"\\N"}


def as_numbers(cells):
    """Dates are seconds since 1970, times of day are seconds since midnight, and durations are seconds."""
    kind = pd.api.types.infer_dtype(cells)
    if kind in ("datetime64", "datetime", "date"):
        # Nanoseconds, which pandas would choose, do not reach a date such as 9999-12-31.
        cells = cells.map(lambda cell: pd.Timestamp(cell).timestamp(), na_action="ignore").where(cells.notna())
    elif kind == "time":
        cells = pd.to_timedelta(cells.map(str, na_action="ignore")).dt.total_seconds()
    elif kind in ("timedelta64", "timedelta"):
        cells = pd.to_timedelta(cells).dt.total_seconds()
    return cells.to_numpy("float64", na_value=np.nan)


def category(name, frequent):
    """A frequent name is taken as it is written. Any other is trimmed, and may then stand for null."""
    tidied = name.strip(b" \t\n\f\r")
    otherwise = MISSING if tidied in NULLS else frequent.get(xxh3_64_intdigest(tidied), OTHER)
    return frequent.get(xxh3_64_intdigest(name), otherwise)


def without_codes(cells: pd.Series, codes: list[str]) -> pd.Series:
    """The column with nulls for the values that its table declared `missing`."""
    if not codes or pd.api.types.infer_dtype(cells) == "boolean":
        return cells
    words = cells.astype("string").str.strip().str.lower().str.removesuffix(" 00:00:00")
    numbers = pd.to_numeric(pd.Series(codes), errors="coerce").dropna()
    is_code = words.isin([code.lower() for code in codes]) | pd.to_numeric(words, errors="coerce").isin(numbers)
    return cells.mask(is_code.to_numpy(bool))


def binned(cells, bins):
    """One column's cells, as one small integer each."""
    if bins == "nothing":
        return np.full(len(cells), MISSING)
    if "numbers" in bins:
        numbers = as_numbers(cells)
        highest, steps = map(np.array, zip(*bins["numbers"]))
        return np.where(np.isnan(numbers), MISSING, steps[np.searchsorted(highest[:-1], numbers)])
    frequent = {
        name_hash: byte for byte, name_hash in enumerate(bins["categories"]["frequent"], FIRST_FREQUENT)
    }
    names = cells.astype("string")
    return np.array([MISSING if name is pd.NA else category(name.encode(), frequent) for name in names])


def preprocess(rows, preprocessing):
    """The towers' inputs: the scores, then the one-hot groups, then the marks of nulls and of codes."""
    scores, one_hots, marks, codes, absent = [], [], [], [], True
    for column in preprocessing["columns"]:
        bins = column["bins"]
        cells = binned(without_codes(rows[column["name"]], column.get("null_codes", [])), bins)
        if "numbers" in bins and len(bins["numbers"]) > 1:
            scores.append(np.where(np.isin(cells, column.get("codes", [])), 0, cells) / 32)
            codes += [cells == code for code in column.get("codes", [])]
        if "categories" in bins:
            first = OTHER if bins["categories"]["other_is_common"] else FIRST_FREQUENT
            hot = range(first, FIRST_FREQUENT + len(bins["categories"]["frequent"]))
            one_hots += [cells == byte for byte in hot if len(hot) > 1]
        if column["marks_missing"]:
            marks.append(cells == MISSING)
        absent &= cells == MISSING
    return np.column_stack(scores + one_hots + marks + codes + [absent] * preprocessing["marks_absent"])


def rounded(weight):
    """A tower's first layer as it is used: in 16 bits, with a scale for each hidden unit."""
    levels = np.float32(min(32767, (2**31 - 1) // (128 * max(len(weight), 1))))
    scale = levels / np.abs(weight).max(axis=0, initial=1e-20)
    return np.rint(weight * scale) / scale


def network(tensors, prefix, inputs):
    """A stack of two-layer perceptrons. Returns (rows, stack, outputs)."""
    weight = tensors[f"{prefix}.hidden.weight"]
    weight = rounded(weight) if prefix == "towers" else weight
    hidden = np.einsum("ri,ish->rsh", inputs, weight) + tensors[f"{prefix}.hidden.bias"]
    outputs = np.einsum("rsh,sho->rso", np.maximum(hidden, 0), tensors[f"{prefix}.output.weight"])
    return outputs + tensors[f"{prefix}.output.bias"]


def embed(file, weights, customers, levels):
    """What one member seals: (customers, towers, width), in signed bytes."""
    rows = pd.read_parquet(file).astype({"customer_id": str}).set_index("customer_id")
    rows = rows.reindex([str(customer) for customer in customers])
    inputs = preprocess(rows, json.loads((weights / "preprocessing.json").read_text()))
    towers = load_file(weights / "towers.safetensors")
    outputs = network(towers, "towers", inputs.astype("float64"))
    values = levels * outputs / np.sqrt(1 + outputs**2)
    if "blank" in towers:
        # Zero is kept for a customer with no record, and the levels lie half-way between the usual ones.
        values = (np.floor(values) + 0.5) * (32 * inputs != towers["blank"]).any(axis=1)[:, None, None]
    else:
        values = np.round(values)
    return np.round(127 * values / levels).astype("int8")


def head(heads: dict[str, np.ndarray], number: int, towers: list[np.ndarray]) -> np.ndarray:
    """One head's log-odds."""
    # A field that an application leaves out is read as the median loan, and no product as their mix: all 0.
    fields = np.zeros((len(towers[0]), sum(name.startswith(("application.", "product.")) for name in heads)))
    return network(heads, f"head.{number:02}", np.hstack([*towers, fields]) / 127).ravel()


def judge_anchored(
    embeddings: list[np.ndarray], heads: dict[str, np.ndarray], bank: int, anchor: dict[str, float]
) -> tuple[np.ndarray, np.ndarray]:
    """The anchored layer's served risks, and each panel's, with the bank alone first."""
    own, others = embeddings[bank], embeddings[:bank] + embeddings[bank + 1 :]
    alone = head(heads, 0, [own[:, 0]])
    pairs = []
    for number, other in enumerate(others, 1):
        seated = [other[:, 0], own[:, number]] if number <= bank else [own[:, number], other[:, 0]]
        said = head(heads, number, [*seated, own[:, 0]])
        if "no_record" in heads:
            said = alone + np.where(other.ravel() == 0, heads["no_record"][number - 1], said)
        pairs.append(said)
    terms = np.clip(anchor["weight"] * (np.array(pairs) - alone), -anchor["max_fall"], anchor["max_rise"])
    risks = 1 / (1 + np.exp(-np.column_stack([alone + terms.sum(axis=0), alone, *pairs])))
    return risks[:, 0], risks[:, 1:]


def judge(embeddings, heads):
    """The served risks, and each panel's, with the bench last. `embeddings` is in the charter's order."""
    everyone = tuple(range(len(embeddings)))
    panels = list(combinations(everyone, len(everyone) - 2))
    trained = [*panels, everyone]

    scores = {}
    for number, panel in enumerate(trained):
        # A member has one tower for each panel that seats it, in the panels' order.
        towers = [
            embeddings[member][:, sum(member in earlier for earlier in trained[:number])] for member in panel
        ]
        scores[panel] = head(heads, number, towers)

    risks = {panel: 1 / (1 + np.exp(-scores[panel])) for panel in trained}
    without = np.array([[risks[panel] for panel in panels if member not in panel] for member in everyone])
    floor, ceiling = without.min(axis=1).max(axis=0), without.max(axis=1).min(axis=0)
    return np.clip(risks[everyone], floor, ceiling), np.column_stack(list(risks.values()))


def reproduce(charter_file, data, weights, customers):
    charter = tomllib.loads(charter_file.read_text())
    names = [member["name"] for member in charter["members"]]
    disclosure = charter.get("privacy", {}).get("disclosure", "scores")
    levels = dict.fromkeys(names, LEVELS[charter.get("top_layer", "panels")][disclosure])
    levels[charter["label_holder"]] = LABEL_HOLDER_LEVELS
    embeddings = [embed(data / f"{name}.parquet", weights / name, customers, levels[name]) for name in names]
    heads = load_file(weights / "heads.safetensors")
    if charter.get("top_layer") == "anchored":
        anchor = ANCHOR | charter.get("anchor", {})
        return judge_anchored(embeddings, heads, names.index(charter["label_holder"]), anchor)
    return judge(embeddings, heads)


if __name__ == "__main__":
    customers = sys.argv[4:]
    for customer, risk in zip(customers, reproduce(*map(Path, sys.argv[1:4]), customers)[0]):
        print(customer, risk)
