#!/usr/bin/python3
"""Runs one job for hours, with a fault now and then, and shows what grows. It needs root.

    tests/promises/soak.py --folder /tmp/soak --minutes 120

The client creates and drops an array every eight epochs. Memory and descriptors are host 0's,
which no fault strikes, since a restart would hide a leak. Each figure is the median of a few
minutes' samples, and must end within 10% of what it was once the job had settled.
"""
import argparse
import contextlib
import json
import pathlib
import random
import statistics
import sys
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "cluster"))

from drive import deal
from faults import Faults
from job import Job, Shape

WATCHED = 0
KINDS = ["kill_worker", "crash_machine", "pause_machine", "pause_amid_hits", "cut_off",
         "cut_one_way", "wipe_disk", "restore_old_disk", "kill_launcher"]
ALLOWED_GROWTH = 1.1


def allocated_mib(paths):
    blocks = 0
    for path in paths:
        with contextlib.suppress(FileNotFoundError):  # Files are replaced as the job runs.
            blocks += path.stat().st_blocks
    return blocks / 2048


def measure_disks(job):
    watched = job.hosts.folder(WATCHED) / job.hosts.addresses[WATCHED]
    return {
        "stores_mib": allocated_mib(job.folder.glob("host-*/*/worker-*/*")),
        "launcher_files_mib": allocated_mib(path for path in watched.iterdir() if path.is_file()),
        "etcd_folder_mib": allocated_mib(watched.glob("etcd/**/*")),
        "etcd_database_mib": max(allocated_mib([path])
                                 for path in job.folder.glob("host-*/*/etcd/**/snap/db"))}


def measure(job):
    sample = {"sync_ms": statistics.median(job.progress.take_sync_times())}
    for name, program in ("worker", "promise-client"), ("launcher", "epocharray"), ("etcd", "etcd"):
        for pid in job.pids(WATCHED, program)[:1]:
            process = pathlib.Path(f"/proc/{pid}")
            resident_kib = int((process / "status").read_text().partition("VmRSS:")[2].split()[0])
            sample[f"{name}_memory_mib"] = resident_kib / 1024
            sample[f"{name}_descriptors"] = len(list((process / "fd").iterdir()))
    return sample | measure_disks(job)


def compare(samples, settled_minute):
    """Returns a table, and whether all stayed within bounds."""
    window = settled_minute / 4
    early = [sample for sample in samples if abs(sample["minute"] - settled_minute) <= window / 2]
    late = [sample for sample in samples if sample["minute"] >= samples[-1]["minute"] - window]
    lines, steady = [f"{'':24}{f'minute {settled_minute:g}':>12}{'end':>12}"], True
    for name in sorted({name for sample in early for name in sample} - {"minute", "epoch"}):
        before, after = (statistics.median([each[name] for each in part if name in each] or [0])
                         for part in (early, late))
        grew = after > ALLOWED_GROWTH * before
        steady &= not grew
        lines.append(f"{name:24}{before:12.2f}{after:12.2f}{'  GREW' * grew}")
    return "\n".join(lines), steady


def soak(job, arguments):
    """Yields a sample every so often, and inflicts the faults in between."""
    dice = random.Random(arguments.seed)
    inflicter, kinds = Faults(job, dice, spared=[WATCHED]), deal(dice, KINDS)
    began, faults = time.monotonic(), 0
    while (minute := (time.monotonic() - began) / 60) < arguments.minutes:
        if minute > (faults + 0.5) * arguments.fault_minutes:
            kind = next(kinds)
            print(f"minute {minute:.0f}: {kind}", flush=True)
            inflicter.inflict(kind)
            faults += 1
        time.sleep(arguments.fault_minutes * 4)
        job.goes_on()
        yield {"minute": minute, "epoch": job.progress.epoch} | measure(job)


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--folder", type=pathlib.Path, required=True, help="a new one")
    parser.add_argument("--minutes", type=float, default=120)
    parser.add_argument("--settled-minute", type=float, default=20)
    parser.add_argument("--fault-minutes", type=float, default=5)
    parser.add_argument("--rest-ms", type=int, default=150, help="in each epoch, to spare the CPU")
    parser.add_argument("--style", choices=["loop", "phases"], default="loop",
                        help="whether the client calls sync itself, or runs a phase for each epoch")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    shape = Shape(machines=4, spares=0, workers_per_host=1, failure_timeout_s=5,
                  style=arguments.style,
                  client_options=("--rest-ms", arguments.rest_ms, "--operations", 8, "--hit-ms", 0,
                                  "--detail", 1))
    samples = []
    with Job(arguments.folder, shape) as job, (job.folder / "samples.jsonl").open("w") as log:
        job.launch(*job.machines)
        job.is_whole()
        for sample in soak(job, arguments):
            samples.append(sample)
            print(json.dumps(sample), file=log, flush=True)
        table, steady = compare(samples, arguments.settled_minute)
        print(f"{job.progress.epoch} epochs in {arguments.minutes:g} minutes\n{table}", flush=True)
        verdict = job.finish()
    print(verdict)
    return 0 if steady and not verdict.breaches else 1


if __name__ == "__main__":
    sys.exit(main())
