"""Runs the main job with checkpoints on 12 pretend hosts under faults, and compares its digests.

    /usr/bin/python3 tests/promises/time_checkpoints.py FOLDER go-back|storm [SEED [STEPS [CACHE]]]

It needs root. With `go-back`, 2 and then 3 hosts are destroyed at once, all of them voters of etcd.
With `storm`, one host is lost or restarted every 20 s, and a checkpoint is due every 30.
"""
import json
import pathlib
import random
import re
import shutil
import sys
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "cluster"))

from harness import EPOCHARRAY
from job import Job, Shape
from main_job_storm import DIGESTS, PATIENCE_S

MACHINES = 12


def go_back(hosts, launchers, _options, rng):
    witness = launchers[MACHINES - 1]
    times = []
    for count in 2, 3:
        witness.wait_for_output("is saved", witness.stderr.count("is saved") + 1, PATIENCE_S)
        time.sleep(rng.uniform(0, 5))
        lost = rng.sample(sorted(hosts.voters(MACHINES - 1) - {MACHINES - 1}), count)
        for host in lost:
            hosts.isolate(host)
        began = time.monotonic()
        for host in lost:
            hosts.destroy(host)
            del launchers[host]
        witness.wait_for_output("goes back to", len(times) + 1, PATIENCE_S)
        times.append(round(time.monotonic() - began, 1))
    return {"went_back_s": times, "gave_up": re.findall(r"That gives up (.*)", witness.stderr)}


def storm(hosts, launchers, options, rng):
    witness, faults = launchers[MACHINES - 1], 0
    began, saved_at = time.monotonic(), []
    while not any(each.process.poll() is not None for each in launchers.values()):
        time.sleep(0.2)
        now = time.monotonic() - began
        saved_at += [now] * (witness.stderr.count("is saved") - len(saved_at))
        if now > 20 * (faults + 1):
            faults += 1
            host = rng.randrange(MACHINES - 1)
            (hosts.destroy if faults % 2 else hosts.crash)(host)
            launchers[host] = hosts.launch(host, *options)
    took_s = [round(end - before - 30, 1) for before, end in zip([0, *saved_at], saved_at)]
    return {"faults": faults, "from_due_to_saved_s": took_s}


def run(folder, options, faults, seed):
    with Job(folder, Shape(machines=MACHINES, spares=0)) as job:
        began = time.monotonic()
        launchers = job.hosts.launch_all(*options)
        found = faults(job.hosts, launchers, options, random.Random(seed))
        result = launchers[MACHINES - 1].succeeds(PATIENCE_S).result()
        return found | {"seconds": round(time.monotonic() - began, 1)}, result


def main(folder, kind, seed=1, steps=12, cache="16MiB"):
    folder = pathlib.Path(folder)
    job = ["--cache", cache, "--threads", 1, "--", EPOCHARRAY, "bench", "job", "--json",
           "--steps", steps, "--seed", seed]
    faults, options = {
        "go-back": (go_back, ["--checkpoint-every", 10, "--may-go-back",
                              "--unavailable-timeout", 20]),
        "storm": (storm, ["--checkpoint-every", 30])}[kind]
    timing, clean = run(folder / "clean", job, lambda *_: {}, seed)
    found, troubled = run(folder / "troubled", ["--checkpoint", folder / "ckpt", *options, *job],
                          faults, seed)
    same = all(troubled[digest] == clean[digest] for digest in DIGESTS)
    print(json.dumps({"same": same, "points": clean["points"], "clean_s": timing["seconds"],
                      **found}))
    if not same:
        return 1
    shutil.rmtree(folder)
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
