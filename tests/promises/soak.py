#!/usr/bin/python3
"""Runs one job for hours, with a fault now and then, and shows what grows.

    tests/promises/soak.py --folder /tmp/soak --minutes 120 --nbody

The client creates and drops an array every eight epochs. Memory and descriptors are host 0's,
which no fault strikes, since a restart would hide a leak. Each figure is the median of a few
minutes' samples, and must end within 10% of what it was once the job had settled.

With --nbody, a long simulation runs beside the client and gets faults of its own. Its snapshots
must have the bytes of a twin's that gets none.

It needs four cores and Python 3.10. Cutting a host off needs root, `ip` and `nft`. Without those it
says so, and inflicts the other faults.
"""
import argparse
import contextlib
import itertools
import json
import pathlib
import random
import shutil
import statistics
import sys
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "cluster"))

import long_nbody
import namespaces
from drive import deal
from faults import Faults
from job import Job, Shape

WATCHED = 0
KINDS = ["kill_worker", "crash_machine", "pause_machine", "pause_amid_hits", "cut_off",
         "cut_one_way", "wipe_disk", "restore_old_disk", "kill_launcher"]
CUTS = {"cut_off", "cut_one_way"}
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


def measure_process(name, pid):
    process = pathlib.Path(f"/proc/{pid}")
    resident_kib = int((process / "status").read_text().partition("VmRSS:")[2].split()[0])
    return {f"{name}_memory_mib": resident_kib / 1024,
            f"{name}_descriptors": len(list((process / "fd").iterdir()))}


def measure(job):
    sample = {"sync_ms": statistics.median(job.progress.take_sync_times())}
    for name, program in ("worker", "promise-client"), ("launcher", "epocharray"), ("etcd", "etcd"):
        for pid in job.pids(WATCHED, program)[:1]:
            sample |= measure_process(name, pid)
    return sample | measure_disks(job)


def measure_nbody(run):
    return (measure_process("nbody_worker", run.command.workers()[long_nbody.WATCHED])
            | measure_process("nbody_launcher", run.command.process.pid)
            | {"nbody_store_mib": allocated_mib(run.folder.glob("store/*/*/*")), "step": run.step()})


def compare(samples, settled_minute):
    """Returns a table, and whether all stayed within bounds."""
    window = settled_minute / 4
    early = [sample for sample in samples if abs(sample["minute"] - settled_minute) <= window / 2]
    late = [sample for sample in samples if sample["minute"] >= samples[-1]["minute"] - window]
    lines, steady = [f"{'':28}{f'minute {settled_minute:g}':>12}{'end':>12}"], True
    for name in sorted({name for sample in early for name in sample} - {"minute", "epoch", "step"}):
        before, after = (statistics.median([each[name] for each in part if name in each] or [0])
                         for part in (early, late))
        grew = after > ALLOWED_GROWTH * before
        steady &= not grew
        lines.append(f"{name:28}{before:12.2f}{after:12.2f}{'  GREW' * grew}")
    return "\n".join(lines), steady


def soak(job, nbody, arguments):
    """Yields a sample every so often, and inflicts the faults in between."""
    dice = random.Random(arguments.seed)
    can_cut = job.shape.hosts is namespaces.Hosts
    inflicter = Faults(job, dice, spared=[WATCHED])
    kinds = deal(dice, [kind for kind in KINDS if can_cut or kind not in CUTS])
    # A restart of everything would hide a leak, so it comes first, and again only at the end.
    nbody_kinds = itertools.chain(["kill_everything"],
                                  deal(random.Random(arguments.seed), long_nbody.KINDS))
    began, faults = time.monotonic(), 0
    while (minute := (time.monotonic() - began) / 60) < arguments.minutes:
        if minute > (faults + 0.5) * arguments.fault_minutes:
            print(f"minute {minute:.0f}: {(kind := next(kinds))}", flush=True)
            inflicter.inflict(kind)
            if nbody:
                print(f"minute {minute:.0f}: nbody: {(kind := next(nbody_kinds))}", flush=True)
                nbody.inflict(kind)
            faults += 1
        time.sleep(arguments.fault_minutes * 4)
        job.goes_on()
        sample = {"minute": minute, "epoch": job.progress.epoch} | measure(job)
        if nbody:
            nbody.check_snapshots()
            sample |= measure_nbody(nbody.run)
        yield sample


def choose_hosts():
    if namespaces.available() and shutil.which("nft"):
        return namespaces.Hosts
    print("NO HOST WILL BE CUT OFF: that needs root, `ip` and `nft`.", flush=True)
    return namespaces.LoopbackHosts


def nbody_if_wanted(arguments):
    if not arguments.nbody:
        return contextlib.nullcontext()
    return long_nbody.LongNbody(arguments.folder / "nbody", random.Random(arguments.seed),
                                arguments.snapshot_steps)


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--folder", type=lambda name: pathlib.Path(name).resolve(), required=True,
                        help="a new one")
    parser.add_argument("--minutes", type=float, default=120)
    parser.add_argument("--settled-minute", type=float, default=20)
    parser.add_argument("--fault-minutes", type=float, default=5)
    parser.add_argument("--rest-ms", type=int, default=150, help="in each epoch, to spare the CPU")
    parser.add_argument("--style", choices=["loop", "phases"], default="loop",
                        help="whether the client calls sync itself, or runs a phase for each epoch")
    parser.add_argument("--nbody", action="store_true", help="run a long nbody beside the client")
    parser.add_argument("--snapshot-steps", type=int, default=500, help="of that nbody")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    shape = Shape(machines=4, spares=0, workers_per_host=1, failure_timeout_s=5,
                  style=arguments.style, hosts=choose_hosts(),
                  client_options=("--rest-ms", arguments.rest_ms, "--operations", 8, "--hit-ms", 0,
                                  "--detail", 1))
    samples = []
    with (Job(arguments.folder, shape) as job, nbody_if_wanted(arguments) as nbody,
          (job.folder / "samples.jsonl").open("w") as log):
        job.launch(*job.machines)
        job.is_whole()
        for sample in soak(job, nbody, arguments):
            samples.append(sample)
            print(json.dumps(sample), file=log, flush=True)
        table, steady = compare(samples, arguments.settled_minute)
        print(f"{job.progress.epoch} epochs in {arguments.minutes:g} minutes\n{table}", flush=True)
        if nbody:
            print(nbody.finish(), flush=True)
        verdict = job.finish()
    print(verdict)
    return 0 if steady and not verdict.breaches else 1


if __name__ == "__main__":
    sys.exit(main())
