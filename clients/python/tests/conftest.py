"""`cargo test` trains a cluster with two HTTPS gateways, and names its folder in TRIBUNAL_CLUSTER."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from trial import Cluster


@pytest.fixture(scope="session")
def whole_cluster():
    cluster = Cluster(Path(os.environ["TRIBUNAL_CLUSTER"]))
    cluster.refresh_with_a_replay()
    yield cluster
    for node in cluster.nodes:
        node.stop()


@pytest.fixture(scope="session", autouse=True)
def schemathesis_run(whole_cluster):
    """It is slow, so it works on the last gateway while other tests use the first."""
    config, url = Path(__file__).with_name("schemathesis.toml"), f"{whole_cluster.urls[-1]}/openapi.json"
    command = [sys.executable, "-S", "-B", "-m", "schemathesis.cli", "--config-file", config, "run", url]
    command += ["--checks=all", "--suppress-health-check=too_slow", "--tls-verify", whole_cluster.authority]
    command += ["--header", f"Authorization: Bearer {whole_cluster.token}"]
    environment = {**os.environ, "SCHEMATHESIS_HOOKS": str(config.with_name("schemathesis_hooks.py"))}
    with ThreadPoolExecutor() as background:
        yield background.submit(subprocess.run, command, env=environment, capture_output=True, text=True)


@pytest.fixture
def cluster(whole_cluster):
    """A test may do what it likes to the first gateway, which is put back before the next."""
    whole_cluster.restore()
    return whole_cluster


@pytest.fixture
def alone(schemathesis_run):
    """For a test that harms other nodes too. These run last."""
    schemathesis_run.result()


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: "alone" in item.fixturenames)
