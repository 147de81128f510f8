"""Each owner exports its own weights, and NumPy gets from the raw files what the gateways serve."""

import datetime

import numpy as np
import pandas as pd
import pytest
from reproduce import FIRST_FREQUENT, MISSING, OTHER, binned, judge, preprocess, reproduce
from xxhash import xxh3_64_intdigest


def test_numpy_reproduces_the_served_risks(cluster, tmp_path):
    cluster.tribunal(
        "heads", "--dir", cluster.folder, "--out", tmp_path / "heads.safetensors"
    ).check_returncode()
    for node in cluster.named("-trainer-0"):
        member = node.name.removesuffix("-trainer-0")
        cluster.tribunal("export", "towers", "--config", node.config, "--out", tmp_path / member).check_returncode()

    risks, panels = reproduce(cluster.folder / "charter.toml", cluster.data, tmp_path, cluster.customers)
    answers = cluster.answers(cluster.customers, explain=True)
    served = np.array(
        [[answer["risk"], *(panel["risk"] for panel in answer["panels"])] for answer in answers]
    )
    assert (served[:, 0] != served[:, -1]).any(), "the clamp never acted"
    errors = np.abs(np.column_stack([risks, panels]) - served).max(axis=1)
    print(f"median {np.median(errors):.1e}, worst {errors.max():.1e}, {(errors > 1e-5).sum()} over 1e-5")
    # NumPy rounds its sums otherwise, so now and then one value of an embedding lands on the next byte.
    assert np.quantile(errors, 0.99) < 1e-5 and errors.max() < 0.01


@pytest.mark.parametrize("of", [lambda hour: datetime.timedelta(hours=hour), datetime.time])
def test_durations_and_times_of_day_are_binned_as_seconds(of):
    bins = {"numbers": [[3600, -5], [7200, 1], [86_400, 5]]}
    assert binned(pd.Series([of(1), of(2), None, of(3)]), bins).tolist() == [-5, 1, MISSING, 5]


def test_a_date_may_be_far_away():
    cells = pd.Series([datetime.date(1970, 1, 2), None, datetime.date(9999, 12, 31)])
    assert binned(cells, {"numbers": [[86_400, -5], [1e12, 5]]}).tolist() == [-5, MISSING, 5]


def test_a_code_has_a_mark_in_place_of_a_score_and_a_declared_one_is_null():
    bins = {"numbers": [[500, -32], [5000, 32], [1e300, 33]]}
    column = {"name": "x", "bins": bins, "marks_missing": True, "codes": [33], "null_codes": ["-1", "no score"]}
    inputs = preprocess(pd.DataFrame({"x": [850, 9999, -1.0]}), {"columns": [column], "marks_absent": False})
    assert inputs.tolist() == [[1, 0, 0], [0, 0, 1], [0, 1, 0]]


def test_a_rare_name_is_tidied_and_a_frequent_one_is_not():
    bins = {"categories": {"frequent": [xxh3_64_intdigest(name) for name in (b"late", b"NA")]}}
    read = binned(pd.Series(["late ", "NA", "N/A", None, "paid"]), bins)
    assert read.tolist() == [FIRST_FREQUENT, FIRST_FREQUENT + 1, MISSING, MISSING, OTHER]


def test_fields_that_are_left_out_add_nothing_to_the_heads():
    random = np.random.default_rng(0)
    embeddings = [random.integers(-127, 127, (6, 4, 2)) for _ in range(4)]
    plain, with_a_field = {}, {"application.0.amount.quantiles": np.arange(33)}
    for number, seats in enumerate([2] * 6 + [4]):
        shapes = {"hidden.bias": (1, 3), "output.weight": (1, 3, 1), "output.bias": (1, 1)}
        plain |= {f"head.{number:02}.{name}": random.normal(size=shape) for name, shape in shapes.items()}
        name, weight = f"head.{number:02}.hidden.weight", random.normal(size=(seats * 2 + 1, 1, 3))
        plain[name], with_a_field[name] = weight[:-1], weight
    assert np.allclose(judge(embeddings, plain | with_a_field)[1], judge(embeddings, plain)[1])


def test_what_cannot_be_exported(cluster, tmp_path):
    for node, why in [("telecom-trainer-0", "has not signed version 3"), ("gateway-0", "a trainer's")]:
        config = cluster.named(node)[0].config
        run = cluster.tribunal("export", "towers", "--config", config, "--version=3", "--out", tmp_path)
        assert run.returncode != 0 and why in run.stderr
