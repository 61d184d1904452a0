#!/usr/bin/python3
"""Inflicts many faults on jobs of promise-client, and checks their records. It needs root.

    tests/promises/drive.py --folder /tmp/faults --own-disks --jobs 12 --parallel 4

A job that fails leaves its records and logs in the folder; the others leave nothing.
"""
import argparse
import collections
import concurrent.futures
import json
import pathlib
import random
import shutil
import sys
import time
import traceback

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "cluster"))

import faults
from job import Job, Shape


def deal(dice, kinds):
    """Every kind once, before any comes again."""
    while True:
        yield from dice.sample(kinds, len(kinds))


def torment(job, seed, kinds, count, counts):
    dice = random.Random(seed)
    inflicter = faults.Faults(job, dice)
    if "late_starters" in kinds:
        inflicter.late_starters()
    else:
        job.launch(*job.machines)
    job.is_whole()
    with (job.folder / "faults.log").open("w", buffering=1) as log:
        for kind, _ in zip(filter(inflicter.possible, deal(dice, kinds)), range(count)):
            began = time.time()
            print(time.strftime("%T"), kind, "after epoch", job.progress.epoch, "of generation",
                  job.progress.generation, "on", job.machines, file=log)
            inflicter.inflict(kind)
            print(f"  whole after {time.time() - began:.1f} s", file=log)
            counts[f"fault_{kind}"] += 1
            counts["faults"] += 1
    inflicter.kill_at_the_end()
    counts.update(["faults", "fault_kill_at_the_end"])


def run_job(arguments, seed):
    """Returns what went wrong, or None, and the counts."""
    folder = arguments.folder / f"seed-{seed}"
    shape = Shape(style=["loop", "phases"][seed % 2], failure_timeout_s=arguments.failure_timeout,
                  racks=arguments.racks,
                  machines=arguments.machines, own_disks=arguments.own_disks, tls=arguments.tls,
                  workers_per_host=arguments.workers_per_host, has_defaults=arguments.defaults)
    counts, trouble = collections.Counter(jobs=1), ""
    with Job(folder, shape) as job:
        try:
            torment(job, seed, arguments.kinds, arguments.faults, counts)
            verdict = job.finish()
        except Exception:
            trouble = traceback.format_exc()
            verdict = job.verdict()
    counts.update(verdict.counts)
    if trouble or verdict.breaches:
        (folder / "verdict.txt").write_text(f"{trouble}{verdict}\n")
        return f"{folder}:\n{trouble}{verdict}", counts + collections.Counter(failed_jobs=1)
    shutil.rmtree(folder)
    return None, counts


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--folder", type=pathlib.Path, required=True)
    parser.add_argument("--jobs", type=int, default=12)
    parser.add_argument("--faults", type=int, default=len(faults.KINDS), help="in each job")
    parser.add_argument("--parallel", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0, help="of the first job; odd ones use phases")
    parser.add_argument("--machines", type=int, default=Shape.machines, help="at the start")
    parser.add_argument("--racks", default="", help="a letter for each machine, and for two spares")
    parser.add_argument("--workers-per-host", type=int, default=Shape.workers_per_host,
                        help="a stampede takes more than 16 workers in all")
    parser.add_argument("--failure-timeout", type=float, default=Shape.failure_timeout_s)
    parser.add_argument("--defaults", action="store_true",
                        help="leave the timeouts, restarts and block size at their defaults;\n"
                        "--failure-timeout then only scales the faults' lengths")
    parser.add_argument("--own-disks", action="store_true",
                        help="give each host a loop device, for power losses and failing disks")
    parser.add_argument("--no-tls", dest="tls", action="store_false", help="between the workers")
    parser.add_argument("--kinds", nargs="+", choices=faults.KINDS, default=faults.KINDS,
                        metavar="KIND")
    arguments = parser.parse_args()
    totals = collections.Counter()
    with concurrent.futures.ProcessPoolExecutor(arguments.parallel) as pool:
        seeds = range(arguments.seed, arguments.seed + arguments.jobs)
        jobs = [pool.submit(run_job, arguments, seed) for seed in seeds]
        for done in concurrent.futures.as_completed(jobs):
            trouble, counts = done.result()
            totals.update(counts)
            print(trouble or f"{counts['faults']} faults, no breach", flush=True)
    print(json.dumps(dict(sorted(totals.items()))))
    return 1 if totals["failed_jobs"] else 0


if __name__ == "__main__":
    sys.exit(main())
