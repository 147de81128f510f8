"""Plots a `tribunal load --json` report, second by second. Needs `pip install matplotlib`.

Usage: python plot_load.py REPORT.json PLOT.png [SECOND=LABEL...]
"""

import json
import sys

import matplotlib.pyplot as plt

report, plot, *events = sys.argv[1:]
with open(report) as file:
    series = json.load(file)["series"]
seconds = [second["second"] for second in series]

figure, (latency, answers) = plt.subplots(2, sharex=True, figsize=(11, 6), height_ratios=[2, 1], layout="tight")
for field, label, colour in [("max_ms", "slowest", "0.75"), ("p99_ms", "p99", "C0"), ("p50_ms", "median", "C2")]:
    latency.plot(seconds, [second[field] for second in series], label=label, color=colour, linewidth=1)
latency.axhline(150, color="C3", linewidth=1, label="deadline")
latency.set(ylabel="ms from when due", ylim=(0, 260))
latency.legend(loc="lower center", bbox_to_anchor=(0.5, 1), ncols=4, frameon=False)
answers.plot(seconds, [second["on_time"] for second in series], linewidth=1)
answers.set(xlabel="second", ylabel="full and on time", ylim=(0, None))

for event in events:
    second, label = event.split("=")
    for axes in (latency, answers):
        axes.axvline(float(second), color="0.4", linewidth=0.6, linestyle=":")
    latency.text(float(second), 256, label, rotation=90, ha="right", va="top", fontsize=8)
figure.savefig(plot, dpi=100)
