"""The curious bank and the curious member of `disclosure.py`.

Each has the truth about the first `known` customers, fits models to those, and is judged on the rest.
Both are granted whichever of their models turns out best, which a real attacker could only estimate.
"""

import jax
import jax.numpy as jnp
import lightgbm
import numpy as np
import optax
import pandas as pd
from scipy.special import ndtri
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score

NETWORK_STEPS, NETWORK_ROWS, NETWORK_UNITS, CHECK_EVERY = 2000, 256, 128, 50
OPTIMISER = optax.adamw(optax.linear_schedule(0.006, 0, NETWORK_STEPS), weight_decay=0.05)
PRINCIPAL_AXES = 64
# Trees are fitted one column at a time, so they get only the columns that the network did best on.
TREE_COLUMNS = 6


def normal_scores(table):
    """What the bank wants to know: a number's normal score, or whether a category has its commonest value."""
    wanted = {}
    for name, cells in table.items():
        if pd.api.types.is_numeric_dtype(cells):
            ranks = cells.astype("float64").rank()
            wanted[name] = ndtri((ranks - 0.5) / ranks.count())
        elif cells.count():
            wanted[name] = cells.eq(cells.mode()[0]).astype("float64").where(cells.notna())
    wanted = pd.DataFrame(wanted)
    wanted = wanted.loc[:, wanted.nunique() > 1]
    return ((wanted - wanted.mean()) / wanted.std()).clip(-4, 4)


def views(recordings, member):
    """Ways to lay out what a member sent about each customer: the sealed values, a summary, and everything."""
    sealed = np.stack([night.sealed[member] for night in recordings], axis=1).astype("float32")
    trained = np.stack([night.embeddings[member] for night in recordings], axis=1).astype("float32")
    times, flat = np.stack([night.times for night in recordings], axis=1), lambda a: a.reshape(len(a), -1)
    # A dither is the same in every epoch, so means over towers and over epochs tell different things.
    summary = [sealed.mean(1), trained.mean((1, 2)), trained.mean((1, 3)), times.mean(1)]
    whole = [flat(sealed), flat(trained.mean(1)), times.mean(1)]
    if len(recordings) > 1:
        whole += [flat(trained.mean(3)), flat(trained.mean(2)), sealed.mean(1), sealed.std(1)]
    return [flat(sealed), np.hstack(summary), np.hstack(whole)]


def whitened(view):
    """A view in standard units, beside its principal axes at equal scale, where faint directions show."""
    view = (view - view.mean(0)) / (view.std(0) + 1e-6)
    variances, axes = np.linalg.eigh(np.atleast_2d(np.cov(view.T)))
    components = view @ axes[:, -PRINCIPAL_AXES:] / np.sqrt(variances[-PRINCIPAL_AXES:].clip(0) + 1e-5)
    return np.hstack([view, components / 2]).astype("float32")


@jax.jit
def guess(layers, x):
    for weight, bias in layers[:-1]:
        x = jax.nn.silu(x @ weight + bias)
    return x @ layers[-1][0] + layers[-1][1]


@jax.jit
def errors(layers, x, y):
    """The mean squared error of each column. A null cell has none."""
    return jnp.where(jnp.isnan(y), 0, (guess(layers, x) - jnp.nan_to_num(y)) ** 2).mean(0)


@jax.jit
def descend(layers, state, x, y):
    updates, state = OPTIMISER.update(jax.grad(lambda it: errors(it, x, y).mean())(layers), state, layers)
    return optax.apply_updates(layers, updates), state


def by_network(x, y, known):
    """One perceptron for all columns. Each column keeps its guesses from the step that suited it best."""
    random, sizes = np.random.default_rng(0), [x.shape[1], NETWORK_UNITS, NETWORK_UNITS, y.shape[1]]
    draw = lambda fan_in, *shape: (random.uniform(-1, 1, shape) / fan_in**0.5).astype("float32")
    layers = [(draw(a, a, b), draw(a, b)) for a, b in zip(sizes, sizes[1:])]
    state, fitted = OPTIMISER.init(layers), known * 9 // 10
    best_errors, guesses = np.full(y.shape[1], np.inf), np.zeros_like(y[known:])
    for step in range(1, NETWORK_STEPS + 1):
        rows = random.integers(fitted, size=NETWORK_ROWS)
        layers, state = descend(layers, state, x[rows], y[rows])
        if step % CHECK_EVERY == 0:
            checked = np.asarray(errors(layers, x[fitted:known], y[fitted:known]))
            is_better, best_errors = checked < best_errors, np.minimum(checked, best_errors)
            guesses[:, is_better] = np.asarray(guess(layers, x[known:]))[:, is_better]
    return guesses


def by_trees(x, y, known, objective="regression"):
    rows = np.flatnonzero(~np.isnan(y[:known]))
    settings = {
        "objective": objective,
        "learning_rate": 0.08,
        "num_leaves": int(np.clip(len(rows) // 400, 10, 31)),
        "max_bin": 63,
        "feature_fraction": min(1, 30 / x.shape[1]),
        "num_threads": 1,
        "verbose": -1,
    }
    trees = lightgbm.train(settings, lightgbm.Dataset(x[rows], y[rows]), 120)
    return trees.predict(x[known:], num_threads=1)


def recover(views, table, known):
    """For each of a member's columns, the share of its variance that the best decoder explains (R²)."""
    truth = normal_scores(table).to_numpy("float32")

    def explained(guesses, column=slice(None)):
        judged = truth[known:, column]
        return 1 - np.nanmean((guesses - judged) ** 2, axis=0) / np.nanvar(judged, axis=0)

    best, all_guesses = np.zeros(truth.shape[1]), []
    for view in views:
        x = whitened(view)
        guesses = by_network(x, truth, known)
        best = np.maximum(best, explained(guesses))
        for column in explained(guesses).argsort()[-TREE_COLUMNS:]:
            trees = by_trees(x, truth[:, column], known)
            guesses[:, column] = (guesses[:, column] + trees) / 2
            best[column] = max(best[column], explained(trees, column), explained(guesses[:, column], column))
        all_guesses.append(guesses)
    return np.maximum(best, explained(np.mean(all_guesses, axis=0)))


def rank_labels(recordings, member, labels, known):
    """The AUC with which a member ranks true labels. The second figure is the floor: what it would reach
    if it were told each noisy label, which ε allows, and nothing else."""
    gradients = np.concatenate([night.gradients[member] for night in recordings], axis=1)
    own = np.mean([night.sealed[member] for night in recordings], axis=0)
    # Most customers repay, so a gradient that points away from the usual one comes from a noisy default.
    along = np.einsum("cev,ev->ce", gradients, np.sign(gradients).mean(0))
    noisy = (np.sign(along).mean(1, keepdims=True) < 0).astype("float32")
    sizes = np.log(np.abs(gradients) + 1e-3)
    heard = np.hstack([gradients.mean(1), gradients[:, -1], sizes.mean(1), sizes[:, -1], sizes.mean(2)[:, -6:]])

    def best_auc(*parts):
        x = np.hstack(parts)
        x = (x - x.mean(0)) / (x.std(0) + 1e-6)
        linear = LogisticRegression(max_iter=2000).fit(x[:known], labels[:known]).predict_proba(x[known:])[:, 1]
        trees = by_trees(x, labels.astype("float32"), known, "binary")
        return max(roc_auc_score(labels[known:], guess) for guess in (linear, trees, linear + trees))

    floor = best_auc(own, noisy)
    return max(floor, best_auc(own, noisy, heard * noisy, heard * (1 - noisy))), floor
