"""The stock `tritonclient` gets from `/v2` what `/v1` answers."""

import numpy as np
import pytest
import requests
import tritonclient.grpc
import tritonclient.http
from trial import UNKNOWN, eventually
from tritonclient.grpc import service_pb2
from tritonclient.utils import InferenceServerException

OUTPUTS = [
    "status",
    "prediction",
    "action",
    "risk",
    "risk_bounds",
    "offer_risk",
    "offer_limit",
    "could_flip",
    "missing",
    "alerts",
    "reason",
    "application_id",
    "revision",
    "holds_against",
    "decision_id",
    "cutoff",
]
CODES = {400: "INVALID_ARGUMENT", 401: "UNAUTHENTICATED", 404: "NOT_FOUND", 413: "INVALID_ARGUMENT"}
CODES |= {429: "RESOURCE_EXHAUSTED", 503: "UNAVAILABLE"}


class Triton:
    def __init__(self, module, cluster, **alterations):
        self.module, self.headers = module, cluster.headers
        self.client = module.InferenceServerClient(cluster.alter_first_gateway(tls=False, **alterations))

    def infer(self, ids, datatype="UINT64", model="tribunal", **options):
        tensor = self.module.InferInput("customer_id", list(ids.shape), datatype)
        tensor.set_data_from_numpy(ids)
        # Over HTTP, `infer` adds to the headers that it is given.
        return self.client.infer(model, [tensor], **{"headers": dict(self.headers), **options})

    def fails(self, status):
        code = CODES[status] if self.module is tritonclient.grpc else str(status)
        return pytest.raises(InferenceServerException, check=lambda error: error.status().endswith(code))


@pytest.fixture(params=[tritonclient.http, tritonclient.grpc], ids=["http", "grpc"])
def module(request):
    return request.param


def numbers(customers):
    return np.array(customers, dtype="uint64")


def strings(customers):
    return np.array([str(customer) for customer in customers], dtype=object)


def field(result, name):
    response = result.get_response()
    return response[name] if isinstance(response, dict) else getattr(response, name)


def assert_same(result, answers, outputs=OUTPUTS):
    assert {int(field(result, "model_version"))} == {answer["version"] for answer in answers}
    assert len(field(result, "outputs")) == len(outputs)
    answers = [it | {f"offer_{name}": value for name, value in (it["offer"] or {}).items()} for it in answers]
    spelt = {
        **dict.fromkeys(["risk", "offer_risk", "offer_limit", "cutoff"], lambda it: np.nan if it is None else it),
        "risk_bounds": lambda bounds: bounds or [np.nan, np.nan],
        "revision": int,
        "holds_against": lambda count: count or 0,
        "could_flip": ",".join,
        "missing": ",".join,
        "alerts": lambda alerts: ",".join(":".join(filter(None, [it["member"], it["kind"]])) for it in alerts),
    }
    for name in outputs:
        expected = np.array(
            [spelt.get(name, lambda text: text or "")(answer.get(name)) for answer in answers]
        )
        np.testing.assert_array_equal(
            result.as_numpy(name).astype(expected.dtype.kind.replace("f", "d").replace("i", "q")), expected
        )


def test_application_ids_come_back(cluster, module):
    triton, ids = Triton(module, cluster), ["A-1", "", "A-3"]
    inputs = [module.InferInput("application_id", [3], "BYTES"), module.InferInput("customer_id", [3], "BYTES")]
    inputs[0].set_data_from_numpy(strings(ids))
    inputs[1].set_data_from_numpy(strings(cluster.customers[:3]))
    result = triton.client.infer("tribunal", inputs, headers=dict(cluster.headers))
    assert result.as_numpy("application_id").astype(str).tolist() == ids
    first, second, third = result.as_numpy("decision_id").astype(str)
    assert first and not second and third not in ("", first)


def test_health_and_metadata(cluster, module):
    triton, headers = Triton(module, cluster), cluster.headers
    client, as_json = triton.client, {"as_json": True} if module is tritonclient.grpc else {}
    assert client.is_server_live() and client.is_server_ready()
    assert client.get_server_metadata(headers=headers, **as_json)["extensions"] == ["binary_tensor_data"]
    asked = [("tribunal", ""), ("tribunal", "2"), ("tribunal", "1"), ("other", "")]
    assert [client.is_model_ready(*model, headers=headers) for model in asked] == [True, True, False, False]
    model = client.get_model_metadata("tribunal", headers=headers, **as_json)
    assert (model["versions"], model["inputs"][0]["datatype"]) == (["2"], "BYTES")
    assert [output["name"] for output in model["outputs"]] == OUTPUTS
    for without_a_token in [client.get_server_metadata, lambda: client.get_model_metadata("tribunal")]:
        with triton.fails(401):
            without_a_token()


def test_answers_are_those_of_v1(cluster, module):
    triton, customers = Triton(module, cluster), [UNKNOWN, *cluster.customers]
    answers = cluster.answers(customers)
    assert {answer["status"] for answer in answers} == {"certified", "flagged", "refused"}
    assert any(answer["alerts"] for answer in answers)
    assert_same(triton.infer(numbers(customers)), answers)
    assert_same(triton.infer(strings(customers), "BYTES", model_version="2"), answers)
    assert triton.infer(numbers([])).as_numpy("risk").shape == (0,)

    outputs = [module.InferRequestedOutput(name) for name in ["risk", "action"]]
    result = triton.infer(numbers(customers[:9]).reshape(9, 1), outputs=outputs, request_id="mine")
    assert_same(result, answers[:9], ["risk", "action"])
    assert field(result, "id") == "mine"


def test_degraded_answers_too(alone, cluster):
    tritons = [Triton(module, cluster) for module in (tritonclient.http, tritonclient.grpc)]
    for node in cluster.named("telecom-embedder"):
        node.kill()
    cluster.outlast_presence()
    degraded = cluster.answers(cluster.customers[:9])
    assert degraded[0]["status"] == "degraded"
    for triton in tritons:
        assert_same(triton.infer(numbers(cluster.customers[:9])), degraded)


def test_errors(cluster, module):
    triton, ids = Triton(module, cluster), numbers(cluster.customers[:2])
    risk, secret = map(module.InferRequestedOutput, ["risk", "panels"])
    for status, arguments in [
        (401, dict(ids=ids, headers={"authorization": "Bearer wrong"})),
        (404, dict(ids=ids, model="other")),
        (404, dict(ids=ids, model_version="1")),
        (404, dict(ids=ids, model_version="3")),
        (404, dict(ids=ids, model_version="latest")),
        (400, dict(ids=ids.astype("float64"), datatype="FP64")),
        (400, dict(ids=ids.reshape(1, 2))),
        (400, dict(ids=strings(["1" * 129]), datatype="BYTES")),
        (400, dict(ids=ids, outputs=[secret])),
        (400, dict(ids=ids, outputs=[risk, risk])),
        (413, dict(ids=numbers([1] * 10_001))),
        (413, dict(ids=strings(["0" * 100] * 10_000), datatype="BYTES")),
    ]:
        with triton.fails(status):
            triton.infer(**arguments)


def test_an_overload_and_a_gateway_with_no_version(cluster, module):
    triton, ids = Triton(module, cluster, hasty=True), numbers(cluster.customers[:64])
    triton.infer(ids)
    with cluster.overloading_first_gateway(), triton.fails(429):
        eventually(lambda: triton.infer(ids) is None)
    triton = Triton(module, cluster, ledger=False)
    assert triton.client.is_server_live() and not triton.client.is_server_ready()
    with triton.fails(503):
        triton.infer(ids)


def test_tensors_in_json(cluster):
    triton, customers = Triton(tritonclient.http, cluster), [UNKNOWN, *cluster.customers[:100]]
    for datatype, ids in [("UINT64", numbers(customers)), ("BYTES", strings(customers))]:
        tensor = triton.module.InferInput("customer_id", [len(ids)], datatype)
        tensor.set_data_from_numpy(ids, binary_data=False)
        outputs = [triton.module.InferRequestedOutput(name, binary_data=name == "action") for name in OUTPUTS]
        result = triton.client.infer("tribunal", [tensor], outputs=outputs, headers=dict(cluster.headers))
        assert_same(result, cluster.answers(customers))
        assert "data" in result.get_output("risk") and "data" not in result.get_output("action")


def test_raw_tensors_that_do_not_fit(cluster):
    url = f"{cluster.urls[0]}/v2/models/tribunal/infer"
    for datatype, raw, declared, status in [
        ("UINT64", bytes(8), 8, 200),
        ("INT64", b"\xff" * 8, 8, 200),
        ("BYTES", b"\x01\0\0\0\xff", 5, 400),
        ("UINT64", bytes(8), 9, 400),
        ("UINT64", bytes(7), 7, 400),
        ("UINT64", bytes(16), 16, 400),
        ("BYTES", b"\x01\0\0\x007", 5, 200),
        ("BYTES", b"\xff\xff\xff\xff7", 5, 400),
    ]:
        tensor = f'"name": "customer_id", "datatype": "{datatype}", "shape": [1]'
        head = f'{{"inputs": [{{{tensor}, "parameters": {{"binary_data_size": {declared}}}}}]}}'.encode()
        headers = {**cluster.headers, "inference-header-content-length": str(len(head))}
        assert requests.post(url, head + raw, headers=headers, verify=cluster.authority).status_code == status


def test_typed_contents_over_tls(cluster):
    client = tritonclient.grpc.InferenceServerClient(
        cluster.gateways[0].address, ssl=True, root_certificates=cluster.authority
    )
    customers = cluster.customers[:100]
    for datatype, contents in [
        ("UINT64", {"uint64_contents": customers}),
        ("BYTES", {"bytes_contents": [str(customer).encode() for customer in customers]}),
    ]:
        tensor = {
            "name": "customer_id",
            "datatype": datatype,
            "shape": [len(customers)],
            "contents": contents,
        }
        request = service_pb2.ModelInferRequest(model_name="tribunal", inputs=[tensor])
        response = client._client_stub.ModelInfer(request, metadata=list(cluster.headers.items()))
        assert_same(tritonclient.grpc.InferResult(response), cluster.answers(customers))


def test_each_health_reply_has_the_body_that_kserves_client_reads(cluster):
    address = cluster.alter_first_gateway(tls=False)
    for path, body in {
        "health/live": {"live": True},
        "health/ready": {"ready": True},
        "models/tribunal/ready": {"name": "tribunal", "ready": True},
    }.items():
        assert requests.get(f"http://{address}/v2/{path}", headers=cluster.headers).json() == body
