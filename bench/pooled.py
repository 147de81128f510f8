"""The yardstick: LightGBM on all members' columns at once, with true labels.

    pip install lightgbm pandas pyarrow scikit-learn
    python bench/pooled.py DATA [--fold 0]

It holds out the same customers as `cargo run --release -p lab --example quality`.
"""

import argparse
from pathlib import Path

import lightgbm
import numpy
import pandas
from sklearn.metrics import roc_auc_score

FOLDS = 4
READERS = {".parquet": pandas.read_parquet, ".csv": pandas.read_csv}
TREES = 500
SETTINGS = {
    "objective": "binary",
    "learning_rate": 0.05,
    "num_leaves": 15,
    "min_data_in_leaf": 200,
    "feature_fraction": 0.4,
    "deterministic": True,
    "verbose": -1,
}


def read(folder):
    """Each member's columns, and the labels, in the order of their IDs, which must be unsigned integers."""
    files = sorted(file for file in folder.iterdir() if file.suffix in READERS)
    tables = [READERS[file.suffix](file).astype({"customer_id": "uint64"}).set_index("customer_id") for file in files]
    labels = next(table for table in tables if "default" in table).pop("default").sort_index()
    return [table.reindex(labels.index) for table in tables], labels


def side_by_side(tables):
    columns = pandas.concat(tables, axis=1, ignore_index=True)
    words = columns.select_dtypes(exclude="number").columns
    return columns.astype(dict.fromkeys(words, "category"))


def pool(folder):
    tables, labels = read(folder)
    return side_by_side(tables), labels


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path, help="a folder with one file for each member")
    parser.add_argument("--fold", type=int, choices=range(FOLDS), default=0, help="the quarter to hold out")
    parser.add_argument("--trees", type=int, default=TREES, help="small tables do better with fewer")
    arguments = parser.parse_args()

    columns, labels = pool(arguments.data)
    in_fold = numpy.arange(len(labels)) % FOLDS == arguments.fold
    taught, held_out = labels.notna() & ~in_fold, labels.notna() & in_fold
    model = lightgbm.train(SETTINGS, lightgbm.Dataset(columns[taught], labels[taught].astype(int)), arguments.trees)
    print(f"pooled LightGBM AUC {roc_auc_score(labels[held_out].astype(int), model.predict(columns[held_out])):.4f}")


if __name__ == "__main__":
    main()
