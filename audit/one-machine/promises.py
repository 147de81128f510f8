"""One check for each promise. Each reads the record and yields what breaks its promise."""

import bisect
import itertools
import statistics

from clients import STRANGER
from world import MEMBERS

CUTOFF = 0.12
FULL = ("certified", "flagged")
EXPLANATION = ("panels", "base_risk", "drivers")


def answers(record, *statuses):
    return ((reply, answer) for reply in record.replies for answer in reply["answers"] if answer.get("status") in statuses)


def fault_free(record, answer):
    """The fault-free cluster's answer from the contents that this answer's version ought to have."""
    for order in record.orders:
        if answer["version"] <= order.get("version", 0):
            return record.reference[order["contents"]]["answers"].get(answer["customer_id"])


def side(risk):
    return "decline" if risk > CUTOFF else "approve"


def verdict(panels, members=MEMBERS, cutoff=CUTOFF):
    """The fields that follow from a full answer's panels, or None if they are not the right panels."""
    risks = {frozenset(panel["members"]): panel["risk"] for panel in panels}
    bench = risks.pop(frozenset(members), None)
    if bench is None or set(risks) != set(map(frozenset, itertools.combinations(members, len(members) - 2))):
        return None
    without = {member: [risk for panel, risk in risks.items() if member not in panel] for member in members}
    risk = min(max(bench, max(map(min, without.values()))), min(map(max, without.values())))
    return {"risk": risk, "prediction": "decline" if risk > cutoff else "approve",
            "risk_bounds": [min(risks.values()), max(risks.values())],
            "could_flip": sorted(member for member, absent in without.items() if min(absent) <= cutoff < max(absent))}


def orders_finish_with_the_fault_free_model(record):
    for order in record.orders:
        if order.get("model_digest") != record.reference[order["contents"]]["digest"] or \
                order["command"] == "train" and order["steps"] != record.steps:
            yield order


def committed_step_never_falls(record):
    def position(status):
        return status["training"]["run"] or 0, status["training"]["committed_step"]

    for before, after in itertools.pairwise(record.statuses):
        if position(after) < position(before) or after["training"]["committed_step"] > record.steps:
            yield before, after


def honest_runs_never_halt(record):
    return (status for status in record.statuses if status["training"]["state"] not in ("idle", "running", "paused"))


def answers_are_for_the_customers_asked(record):
    for reply in record.replies:
        if [answer.get("customer_id") for answer in reply["answers"]] != reply["asked"]:
            yield reply


def full_answers_equal_the_fault_free_ones(record):
    for reply, answer in answers(record, *FULL):
        expected = (fault_free(record, answer) or {}) | {"version": answer["version"]}
        if answer != {key: value for key, value in expected.items() if key not in EXPLANATION or reply["explain"]}:
            yield answer, expected


def degraded_answers_are_the_median_of_the_rest(record):
    for reply, answer in answers(record, "degraded"):
        panels = (fault_free(record, answer) or {}).get("panels", [])
        rest = [panel for panel in panels if set(answer["missing"]).isdisjoint(panel["members"])]
        if len(rest) != 4 or answer["risk"] != statistics.median(panel["risk"] for panel in rest) or \
                answer["risk_bounds"] is not None or answer["could_flip"] or \
                answer.get("panels") != (rest if reply["explain"] else None):
            yield answer, rest


def verdicts_follow_from_the_panels(record):
    for reply, answer in answers(record, *FULL):
        if reply["explain"] and not (verdict(answer["panels"]) or {"panels": None}).items() <= answer.items():
            yield answer


def statuses_and_codes_follow_the_table(record):
    for reply in record.replies:
        for answer in reply["answers"]:
            stranger = answer.get("customer_id") == STRANGER
            if answer.get("prediction") is None:
                status, codes = "refused", (404, 429, 503) if stranger else (429, 503)
                sound = answer.get("reason") and answer.get("risk") is None
            else:
                status = "degraded" if answer["missing"] else "flagged" if answer["could_flip"] or answer["alerts"] else "certified"
                codes = (200,)
                sound = not stranger and len(answer["missing"]) <= 1 and answer["prediction"] == side(answer["risk"])
            action = answer["prediction"] if status == "certified" else "refer"
            if not sound or (answer.get("status"), answer.get("action")) != (status, action) or \
                    reply["code"] not in ((200,) if reply["batch"] else codes):
                yield reply["code"], answer


def honest_members_never_fail_a_seal(record):
    for _, answer in answers(record, *FULL, "degraded", "refused"):
        if any(alert["kind"] == "seal_mismatch" for alert in answer.get("alerts") or []):
            yield answer


def versions_never_go_backwards(record):
    """Whatever anyone has been told, by an answer, an order or `status`, nobody who asks later is told less."""
    told = [(event["received"], event["sent"], event["version"])
            for event in record.orders + record.statuses if event.get("version")]
    for reply in record.replies:
        told += [(reply["received"], reply["sent"], version)
                 for version in {answer.get("version") for answer in reply["answers"]} if version]
    told.sort()
    times = [received for received, _, _ in told]
    highest = list(itertools.accumulate((version for _, _, version in told), max, initial=0))
    for _, sent, version in told:
        if version < (seen := highest[bisect.bisect_left(times, sent)]):
            yield f"asked at {sent} and told {version}, after {seen}"


def silences(record):
    """When both of a member's embedders were out."""
    faults = [fault for fault in record.faults if fault["role"] == "embedder"]
    for one, other in itertools.combinations(faults, 2):
        start, end = max(one["start"], other["start"]), min(one["end"], other["end"])
        if one["member"] == other["member"] and start < end:
            yield one["member"], start, end


def a_silent_member_is_named_missing(record):
    spans = list(silences(record))
    for reply, answer in answers(record, *FULL, "degraded"):
        for member, start, end in spans:
            if start < reply["sent"] and reply["received"] < end and member not in answer["missing"]:
                yield member, answer


def training_pauses_for_the_member_cut_off(record):
    for cut in record.cut_offs:
        during = [status["training"] for status in record.statuses if cut["start"] < status["sent"] and status["received"] < cut["end"]]
        if {(training["state"], *training["waiting_for"]) for training in during} != {("paused", cut["member"])} or \
                len({training["committed_step"] for training in during}) != 1:
            yield cut, during[:1] + during[-1:]


def no_node_dies_or_panics(record):
    return record.deaths


def everything_recovers(record):
    return record.unrecovered


def down_leaves_nothing(record):
    return record.left
