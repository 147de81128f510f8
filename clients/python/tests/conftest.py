"""`cargo test` trains a cluster with two HTTPS gateways, and names its folder in TRIBUNAL_CLUSTER."""

import os
from pathlib import Path

import pytest
from trial import Cluster


@pytest.fixture(scope="session")
def whole_cluster():
    cluster = Cluster(Path(os.environ["TRIBUNAL_CLUSTER"]))
    yield cluster
    for node in cluster.nodes:
        node.stop()


@pytest.fixture
def cluster(whole_cluster):
    """Whatever a test does to the nodes is undone before the next."""
    whole_cluster.restore()
    return whole_cluster
