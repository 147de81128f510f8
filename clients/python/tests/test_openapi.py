"""The gateway does what `/openapi.json` says: for what schemathesis makes up, and in each kind of trouble."""

import requests
import schemathesis
from trial import PLAIN_TOKEN, UNKNOWN, eventually

INFER = "/v2/models/{name}/infer"


def test_schemathesis_finds_nothing(schemathesis_run, alone):
    run = schemathesis_run.result()
    print(run.stdout, run.stderr)
    assert run.returncode == 0 and "passed" in run.stdout


class Documented:
    """Sends requests to an altered gateway, and holds each reply to the document."""

    def __init__(self, cluster, **alterations):
        self.url = f"http://{cluster.alter_first_gateway(tls=False, **alterations)}"
        self.token = cluster.token
        self.schema = schemathesis.openapi.from_url(f"{self.url}/openapi.json")

    def __call__(self, path, body=None, token=None):
        method = "POST" if body else "GET"
        url = self.url + path.format(name="tribunal", version=1)
        reply = requests.request(
            method, url, json=body, headers={"authorization": f"Bearer {token or self.token}"}
        )
        assert str(reply.status_code) in self.schema.raw_schema["paths"][path][method.lower()]["responses"]
        self.schema[path][method].validate_response(reply)
        return reply.status_code


def one(customer, **flags):
    return {"customer_id": str(customer), **flags}


def many(customers, **flags):
    return {"customer_ids": [str(customer) for customer in customers], **flags}


def tensor(customers):
    return {
        "inputs": [
            {"name": "customer_id", "datatype": "UINT64", "shape": [len(customers)], "data": customers}
        ]
    }


def test_real_answers_and_rejections(cluster):
    send, known = Documented(cluster), cluster.customers[0]
    assert send("/v1/score", one(known, receipt=True)) == 200
    assert send("/v1/score/batch", many([*cluster.customers[:500], UNKNOWN], explain=True)) == 200
    assert send(INFER, tensor([known, UNKNOWN])) == 200
    assert send("/v1/score", one(UNKNOWN)) == 404
    assert send("/v2/models/{name}/versions/{version}/infer", tensor([known])) == 404
    for path, body in [
        ("/v1/score", one(known, explain=True)),
        ("/v1/score/batch", many([known], explain=True)),
    ]:
        assert [send(path, body, token="wrong"), send(path, body, token=PLAIN_TOKEN)] == [401, 403]
    assert send("/v1/score", one("0" * 3000)) == 413
    assert send("/v1/score/batch", many([1] * 10_001)) == 413
    assert send(INFER, tensor([1] * 10_001)) == 413
    assert send(INFER, tensor([UNKNOWN] * 30_000)) == 413


def test_an_id_is_limited_in_bytes(cluster):
    send = Documented(cluster)
    for letter in ["a", "é", "語", "🙂"]:
        longest = letter * (128 // len(letter.encode()))
        assert [send("/v1/score", one(longest)), send("/v1/score/batch", many([longest]))] == [404, 200]
        too_long = longest + letter
        assert [send("/v1/score", one(too_long)), send("/v1/score/batch", many([too_long]))] == [400, 400]


def test_overload(cluster):
    send = Documented(cluster, hasty=True)
    assert send(INFER, tensor(cluster.customers[:64])) == 200
    with cluster.overloading_first_gateway():
        eventually(lambda: send("/v1/score", one(1)) == 429)
        eventually(lambda: send(INFER, tensor([1])) == 429)
        assert send("/v1/score/batch", many([1])) == 200


def test_no_version(cluster):
    send = Documented(cluster, ledger=False)
    assert [send("/v1/score", one(1)), send(INFER, tensor([1])), send("/v1/score/batch", many([1]))] == [
        503,
        503,
        200,
    ]
    for path in ["/readyz", "/v2/health/ready", "/v2/models/{name}", "/v2/models/{name}/ready"]:
        assert send(path) == 503


def test_missing_members(alone, cluster):
    send, known = Documented(cluster), cluster.customers[0]
    for member, status in [("telecom", 200), ("insurer", 503)]:
        for node in cluster.named(f"{member}-embedder"):
            node.kill()
        cluster.outlast_presence()
        assert [send("/v1/score", one(known, explain=True)), send(INFER, tensor([known]))] == [status, 200]
