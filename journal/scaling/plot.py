#!/usr/bin/python3
"""Draws stages.svg from results.jsonl: the main job's stages at each size."""
import json
import pathlib

import matplotlib

matplotlib.use("agg")
import matplotlib.pyplot as plt

HERE = pathlib.Path(__file__).resolve().parent
VERSIONS = {"41354de": "earlier", "21996ce": "earlier", "0b4273b": "now"}
GROUPS = {"load": ["load"], "first sort": ["sort"], "neighbours": ["knn"],
          "gravity, 3 steps": ["gravity 1", "gravity 2", "gravity 3"],
          "later sorts and drift": ["sort 2", "sort 3", "drift"]}

results = [json.loads(line) for line in (HERE / "results.jsonl").read_text().splitlines()]
runs = [run for run in results if run["commit"] in VERSIONS and "phases" in run]
labels = [f"{run['machines']} machines, {VERSIONS[run['commit']]}" for run in runs]
pars = sorted(run["par_seconds"] for run in results if run["run"].startswith("par,"))

plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "stages"})
figure, axes = plt.subplots(figsize=(8, 2.8), layout="constrained")
left = [0.0] * len(runs)
for group, stages in GROUPS.items():
    seconds = [sum(run["phases"][stage] for stage in stages) for run in runs]
    axes.barh(labels, seconds, left=left, label=group)
    left = [start + length for start, length in zip(left, seconds)]
axes.axvspan(pars[0], pars[-1], color="black", alpha=0.25, label="par, as 18 machines measured it")
axes.invert_yaxis()
axes.set_xlabel("seconds, with the same points on each machine")
axes.legend(fontsize="small", frameon=False)
axes.spines[["top", "right"]].set_visible(False)
figure.savefig(HERE / "stages.svg", metadata={"Date": None})
