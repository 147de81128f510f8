"""Ways to train the panels that did not beat the plain one, as a small PyTorch prototype.

    pip install torch scipy lightgbm pandas pyarrow scikit-learn
    python bench/panel_ideas.py DATA plain swap=0.5 concord=0.01

DATA has five members. Labels are true, and there is no bench, which a plain clamp ignores anyway.
`journal/frontier.md` explains the ideas and has the results.
"""

import argparse
from itertools import combinations
from pathlib import Path

import numpy
import pandas
import torch
from pooled import FOLDS, read
from scipy.special import ndtri
from sklearn.metrics import roc_auc_score
from torch.nn.functional import binary_cross_entropy_with_logits

MEMBERS, SEATS = 5, 3
PANELS = list(combinations(range(MEMBERS), SEATS))
TOWER_HIDDEN, WIDTH, HEAD_HIDDEN = 12, 4, 16
STEPS, STEP_ROWS, WARM_UP_STEPS = 900, 1024, 40
CUTOFF_LOG_ODDS = -2.0
CERTIFIED_DEFAULT_RATE = 0.025


def inputs_of(table):
    """Normal scores of the numbers, marks for common nulls, and the commonest categories."""
    numbers, words = table.select_dtypes("number"), table.select_dtypes(exclude="number")
    scores = ndtri(numbers.rank().astype(float) / (numbers.count() + 1)).fillna(0)
    marks = numbers.isna().loc[:, numbers.isna().mean() > 0.04]
    hot = [column.isin([word]) for _, column in words.items() for word in column.value_counts().index[:6]]
    return torch.tensor(pandas.concat([scores, marks, *hot], axis=1).to_numpy("float32"))


def weights(*shape):
    return torch.nn.Parameter((2 * torch.rand(*shape) - 1) / shape[-1] ** 0.5)


class Panels(torch.nn.Module):
    """All ten at once. Rows are the last axis throughout."""

    def __init__(self, inputs):
        super().__init__()
        towers = [(member, panel) for member in range(MEMBERS) for panel in PANELS if member in panel]
        self.seats = [towers.index((member, panel)) for panel in PANELS for member in panel]
        units = len(towers) // MEMBERS * TOWER_HIDDEN
        self.first = torch.nn.ParameterList(weights(units, own.shape[1]) for own in inputs)
        self.tower_bias = torch.nn.Parameter(torch.zeros(len(towers), TOWER_HIDDEN, 1))
        self.tower_output = weights(len(towers), WIDTH, TOWER_HIDDEN)
        self.head_hidden = weights(len(PANELS), HEAD_HIDDEN, SEATS * WIDTH)
        self.head_bias = torch.nn.Parameter(torch.zeros(len(PANELS), HEAD_HIDDEN, 1))
        self.head_output = weights(len(PANELS), 1, HEAD_HIDDEN)
        self.base = torch.nn.Parameter(torch.full((len(PANELS), 1), -2.6))

    def embed(self, inputs, rows):
        """By panel, seat, value and row."""
        hidden = torch.cat([first @ own[rows].T for first, own in zip(self.first, inputs)])
        hidden = hidden.view(-1, TOWER_HIDDEN, len(rows)) + self.tower_bias
        return (self.tower_output @ hidden.relu())[self.seats].view(len(PANELS), SEATS, WIDTH, -1)

    def heads(self, embeddings):
        squashed = (embeddings * (1 + embeddings.square()).rsqrt()).flatten(1, 2)
        return (self.head_output @ (self.head_hidden @ squashed + self.head_bias).relu())[:, 0] + self.base

    def sums(self, embeddings):
        return embeddings[:, :, 0].sum(1) + self.base


def log_loss(scores, labels):
    return binary_cross_entropy_with_logits(scores, labels.expand_as(scores))


def replace_one(embeddings, others, chance):
    """In this share of each panel's rows, one seat's embedding comes from `others`."""
    shape = (len(PANELS), 1, 1, embeddings.shape[-1])
    seat = torch.randint(SEATS, shape) == torch.arange(SEATS).view(1, SEATS, 1, 1)
    return torch.where(seat & (torch.rand(shape) < chance), others, embeddings)


def plain(panels, embeddings, labels, _):
    return log_loss(panels.heads(embeddings), labels)


def drop(panels, embeddings, labels, chance):
    """A member is sometimes silent."""
    return log_loss(panels.heads(replace_one(embeddings, 0 * embeddings, chance)), labels)


def swap(panels, embeddings, labels, chance):
    """A member sometimes replays another customer, so that the head learns to be robust."""
    return log_loss(panels.heads(replace_one(embeddings, embeddings.roll(1, -1), chance)), labels)


def steady(panels, embeddings, labels, strength):
    """A replay should move the score little."""
    scores = panels.heads(embeddings)
    replayed = panels.heads(replace_one(embeddings, embeddings.roll(1, -1), 1))
    return log_loss(scores, labels) + strength * (scores - replayed).square().mean()


def margin(panels, embeddings, labels, strength):
    """A hinge pushes scores away from the cut-off."""
    scores = panels.heads(embeddings)
    hinge = (1 - (2 * labels - 1) * (scores - CUTOFF_LOG_ODDS)).relu()
    return log_loss(scores, labels) + strength * (torch.where(labels > 0, 0.88, 0.12) * hinge).mean()


def concord(panels, embeddings, labels, strength):
    """A panel is the sum of its members' scores, and they pay for disagreeing."""
    discord = embeddings[:, :, 0].var(1, correction=0).mean() * SEATS
    return log_loss(panels.sums(embeddings), labels) + strength * discord


def joint(panels, embeddings, labels, strength):
    """Panels pay for disagreeing. This breaks their independence, and only shows what there is to gain."""
    scores = panels.heads(embeddings)
    return log_loss(scores, labels) + strength * scores.var(0).mean()


IDEAS = {idea.__name__: idea for idea in [plain, drop, swap, steady, margin, concord, joint]}


def train(idea, strength, inputs, labels, rows):
    torch.manual_seed(0)
    panels = Panels(inputs)
    groups = [{"params": panels.first, "weight_decay": 0.5}, {"params": panels.parameters(recurse=False)}]
    optimiser = torch.optim.AdamW(groups, lr=0.008)
    pace = torch.optim.lr_scheduler.LambdaLR(optimiser, lambda step: min((step + 1) / WARM_UP_STEPS, 1 - step / STEPS))
    order = torch.cat([rows[torch.randperm(len(rows))] for _ in range(STEPS * STEP_ROWS // len(rows) + 1)])
    for batch in order.split(STEP_ROWS)[:STEPS]:
        optimiser.zero_grad()
        idea(panels, panels.embed(inputs, batch), labels[batch], strength).backward()
        optimiser.step()
        pace.step()
    return panels


def report(scores, labels):
    absent = [[member not in panel for panel in PANELS] for member in range(MEMBERS)]
    floor = numpy.max([scores[untouched].min(0) for untouched in absent], 0)
    ceiling = numpy.min([scores[untouched].max(0) for untouched in absent], 0)
    served, least, greatest = scores.mean(0).clip(floor, ceiling), scores.min(0), scores.max(0)
    usual = numpy.quantile(served, 0.8)
    order = greatest.argsort()
    default_rates = labels[order].cumsum() / numpy.arange(1, len(order) + 1)
    equal = greatest[order][default_rates <= CERTIFIED_DEFAULT_RATE].max(initial=-numpy.inf)
    return (
        f"AUC {roc_auc_score(labels, served):.4f}; "
        f"at 80% approvals {((greatest <= usual) | (least > usual)).mean():.1%} certified; "
        f"at {CERTIFIED_DEFAULT_RATE:.1%} defaults {((greatest <= equal) | (least > equal)).mean():.1%} certified, "
        f"{(greatest <= equal).mean():.1%} as approvals"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path, help="a folder with one file for each member")
    parser.add_argument("ideas", nargs="+", metavar="IDEA[=STRENGTH]", help=", ".join(IDEAS))
    arguments = parser.parse_args()

    tables, labels = read(arguments.data)
    inputs, labels = [inputs_of(table) for table in tables], torch.tensor(labels.astype("float32").to_numpy())
    rows = labels.isfinite().nonzero()[:, 0]
    taught, held_out = rows[rows % FOLDS != 0], rows[rows % FOLDS == 0]
    for name, _, strength in (idea.partition("=") for idea in arguments.ideas):
        panels = train(IDEAS[name], float(strength or 0), inputs, labels, taught)
        score = panels.sums if IDEAS[name] is concord else panels.heads
        with torch.no_grad():
            scores = torch.cat([score(panels.embed(inputs, batch)) for batch in held_out.split(STEP_ROWS)], 1)
        print(f"{name:8}{strength:6}{report(scores.numpy(), labels[held_out].numpy())}", flush=True)


if __name__ == "__main__":
    main()
