"""Each owner exports its own weights, and NumPy gets from the raw files what the gateways serve."""

import numpy as np
from reproduce import reproduce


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


def test_what_cannot_be_exported(cluster, tmp_path):
    for node, why in [("telecom-trainer-0", "has not signed version 3"), ("gateway-0", "a trainer's")]:
        config = cluster.named(node)[0].config
        run = cluster.tribunal("export", "towers", "--config", config, "--version=3", "--out", tmp_path)
        assert run.returncode != 0 and why in run.stderr
