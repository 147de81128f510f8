"""Shows that every check can fail: for each, ways to spoil a true record that it must notice."""

import copy
import dataclasses

import promises as p


def first(record, *statuses, explain=True):
    return next(answer for reply, answer in p.answers(record, *statuses) if reply["explain"] == explain)


def single(record, status):
    return next(reply for reply, _ in p.answers(record, status) if not reply["batch"])


def nudge(holder):
    holder["risk"] *= 1 + 1e-12


def name_another_version(record):
    answer = first(record, "flagged")
    others = (answer | {"version": order["version"]} for order in record.orders)
    answer.update(next(other for other in others if p.fault_free(record, other) != p.fault_free(record, answer)))


def answer_through_a_silence(record):
    _, start, end = next(p.silences(record))
    single(record, "certified").update(sent=start + 1e-6, received=end - 1e-6)


def while_cut_off(record):
    return next(status["training"] for status in record.statuses if status["sent"] > record.cut_offs[0]["start"])


def ask_again_at_the_end(record):
    end = record.orders[-1]["received"] + 1
    record.replies.append(single(record, "certified") | {"sent": end, "received": end + 1})


PLANTS = {
    p.orders_finish_with_the_fault_free_model: [lambda r: r.orders[-1].update(model_digest="0"),
                                                lambda r: r.orders[0].update(steps=r.steps + 1)],
    p.committed_step_never_falls: [lambda r: while_cut_off(r).update(committed_step=0)],
    p.honest_runs_never_halt: [lambda r: r.statuses[0]["training"].update(state="halted")],
    p.answers_are_for_the_customers_asked: [lambda r: next(x for x in r.replies if len(x["asked"]) > 9)["answers"].reverse()],
    p.full_answers_equal_the_fault_free_ones: [lambda r: nudge(first(r, "certified", explain=False)),
                                               name_another_version],
    p.degraded_answers_are_the_median_of_the_rest: [lambda r: nudge(first(r, "degraded", explain=False)),
                                                    lambda r: first(r, "degraded")["panels"].pop()],
    p.verdicts_follow_from_the_panels: [lambda r: nudge(first(r, "certified")),
                                        lambda r: first(r, "flagged").update(could_flip=["nobody"]),
                                        lambda r: first(r, "certified")["risk_bounds"].reverse(),
                                        lambda r: first(r, "certified")["panels"].pop(0)],
    p.statuses_and_codes_follow_the_table: [lambda r: first(r, "flagged").update(status="certified"),
                                            lambda r: first(r, "degraded").update(action="approve"),
                                            lambda r: single(r, "refused").update(code=200)],
    p.honest_members_never_fail_a_seal: [lambda r: first(r, "degraded")["alerts"].append({"kind": "seal_mismatch"})],
    p.versions_never_go_backwards: [ask_again_at_the_end],
    p.a_silent_member_is_named_missing: [answer_through_a_silence],
    p.training_pauses_for_the_member_cut_off: [lambda r: while_cut_off(r).update(waiting_for=["nobody"]),
                                               lambda r: while_cut_off(r).update(state="running"),
                                               lambda r: while_cut_off(r).update(committed_step=-1)],
    p.no_node_dies_or_panics: [lambda r: r.deaths.append("planted")],
    p.everything_recovers: [lambda r: r.unrecovered.append("planted")],
    p.down_leaves_nothing: [lambda r: r.left.append("planted")],
}


def caught(record, check):
    """How many of this check's plants it notices. One that the record has no place for counts as missed."""
    replies = record.replies[::max(1, len(record.replies) // 2000)] + [r for r in record.replies if r["batch"]][:5]
    sample = dataclasses.replace(record, replies=replies)
    before, count = len(list(check(sample))), 0
    for plant in PLANTS[check]:
        spoiled = copy.deepcopy(sample, {id(record.reference): record.reference})
        try:
            plant(spoiled)
        except (StopIteration, IndexError):
            continue
        count += len(list(check(spoiled))) > before
    return count
