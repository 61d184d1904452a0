#!/usr/bin/python3
"""Runs jobs under faults, and holds their records against the promises. Needs root."""

import argparse
import collections
import concurrent.futures
import contextlib
import fnmatch
import json
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import aimed_disks  # noqa: F401, adds to AIMED
import aimed_launchers  # noqa: F401, adds to AIMED
import aimed_passes  # noqa: F401, adds to AIMED
import datagrams  # noqa: F401, adds to AIMED
import slowness  # noqa: F401, adds to AIMED
import stranger  # noqa: F401, adds to FAULTS
from aimed_ledger import export_alone
from cluster import Cluster, Stuck, sh
from disk_faults import scribble
from faults import AIMED, FAULTS, linger, power_off_all
from jobs import SHAPES, Job, aimed_jobs, random_jobs, short_jobs
from judge import Judge
from judge_passes import PassJudge
from starts import STARTS

HERE = Path(__file__).resolve().parent


def make_pool(dice):
    half = 16 << 20
    return dice.randbytes(half) + b"".join(dice.randbytes(4) * 8 for _ in range(half // 32))


def drive(cluster, start, names):
    cluster.note("fault", name=start)
    STARTS[start](cluster)
    cluster.await_commits()
    for name in names:
        linger(cluster, 1)
        hosts = cluster.random.sample(cluster.hosts, len(cluster.hosts))
        cluster.note("fault", name=name, hosts=[host.number for host in hosts])
        cluster.mark_logs(f"{name} {[host.number for host in hosts]}")
        (FAULTS | AIMED)[name](cluster, *hosts)
        cluster.await_commits()
    (cluster.folder / "stop").touch()
    linger(cluster, 0.2)
    cluster.note("fault", name="kill_worker_at_the_end")
    FAULTS["kill_worker"](cluster, cluster.random.choice(cluster.hosts))
    cluster.note("exits", run="the job", codes=cluster.await_exits())


def follow_up(cluster):
    """The store outlives the job: both copies are sound, and it can lose a disk even now."""
    def run(name, program, *options):
        cluster.mark_logs(name)
        for host in cluster.hosts:
            host.launch(*options, program=program)
        cluster.note("exits", run=name, codes=cluster.await_exits())

    run("verify", [cluster.command, "verify"])
    power_off_all(cluster.hosts)
    cluster.random.choice(cluster.hosts).wipe()
    for host in cluster.hosts:
        host.boot()
    # After a power loss, the only witness can't show that its disk has not been put back.
    options = ["--rebuild-ledger"] if len(cluster.hosts) == 2 else []
    run("a second job, less one disk", cluster.client("second"), *options)
    for host in cluster.hosts[:0 if cluster.shape.style == "passes" else 2]:
        export_alone(cluster, host, may_refuse=len(cluster.hosts) > 2)

    # More damage than it can survive gives an error, and still no wrong byte.
    with cluster.failing("DataUnavailable", "array '.*', records"):
        for host in cluster.hosts:
            for path in host.disk.rglob("blocks"):
                with path.open("r+b") as file:
                    scribble(file, path.stat().st_size, cluster)
        for host in cluster.hosts:
            host.launch(program=cluster.client("third"))
    cluster.note("finished")


def run_inside(args, job):
    folder = args.folder / job.name
    for mount in sh("findmnt -rno TARGET,SOURCE").splitlines():
        target, source = Path(mount.split()[0]), mount.split()[-1]
        needed = any(path.is_relative_to(target) for path in (folder, args.prefix, HERE))
        if source.startswith("/dev/loop") and not needed:
            sh(f"umount -l {target} || true")  # Our copy of the mount would keep it busy.
    dice = random.Random(job.seed)
    (folder / "pool").write_bytes(make_pool(dice))
    (folder / "secret").touch(0o600)
    (folder / "secret").write_text(dice.randbytes(32).hex())
    names = job.faults or dice.sample(sorted(FAULTS), len(FAULTS))
    names = [name for name in names if name not in args.without]
    cluster = Cluster(folder, args.prefix, args.folder / "client", SHAPES[job.shape], dice)
    with contextlib.suppress(Stuck):
        drive(cluster, job.start, names)
        follow_up(cluster)


def run_job(args, job):
    """Returns the counts and the breaches. Keeps the record and the logs only after a breach."""
    folder, began = args.folder / job.name, time.monotonic()
    shutil.rmtree(folder, ignore_errors=True)
    (folder / "record").mkdir(parents=True)
    subprocess.run([
        "timeout", "-s", "KILL", "3600", "unshare", "--mount", "--net", "--pid", "--mount-proc",
        "--kill-child", "sh", "-c", '"$@"; exit', "init",  # The shell reaps orphans.
        sys.executable, __file__, "--inside", json.dumps(job), "--prefix", args.prefix,
        "--folder", args.folder, "--without", *args.without])
    for image in folder.glob("*.img*"):
        image.unlink()
    kind = PassJudge if SHAPES[job.shape].style == "passes" else Judge
    judge = kind(folder / "record", (folder / "pool").read_bytes())
    print(f"{job.name}, seed {job.seed}, {SHAPES[job.shape]}: {len(judge.breaches)} breaches, "
          f"{time.monotonic() - began:.0f} s", flush=True)
    for promise, evidence in judge.breaches[:3] + judge.breaches[3:][-2:]:
        print(f"  BREACH of '{promise}': {evidence}\n  see {folder}", flush=True)
    if not judge.breaches and not args.keep:
        shutil.rmtree(folder)
    return judge.counts, len(judge.breaches)


def absolute(text):
    return Path(text).resolve()


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prefix", type=absolute, required=True, help="an installed epocharray")
    parser.add_argument("--folder", type=absolute, required=True, help="3 GB a running job")
    parser.add_argument("--seed", type=int, default=0, help="of the first job")
    parser.add_argument("--parallel", type=int, default=5, help="jobs at once")
    parser.add_argument("--only", nargs="+", default=["random-*", "aimed-*"], metavar="PATTERN",
                        help="the jobs of jobs.py whose names match")
    parser.add_argument("--faults", nargs="+", metavar="NAME", choices=FAULTS | AIMED,
                        help=f"a job of each of --shapes with these: {', '.join(FAULTS | AIMED)}")
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=["three"])
    parser.add_argument("--without", nargs="*", default=[], metavar="NAME", help="skip these")
    parser.add_argument("--keep", action="store_true", help="keep clean jobs' records too")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    return parser.parse_args()


def chosen_jobs(args):
    if args.faults:
        return [Job(f"{args.faults[0]}-{shape}", args.seed + n, shape, args.faults)
                for n, shape in enumerate(args.shapes)]
    return [job for kind in (random_jobs, aimed_jobs, short_jobs) for job in kind(args.seed)
            if any(fnmatch.fnmatch(job.name, pattern) for pattern in args.only)]


def build_client(args):
    library = next(args.prefix.rglob("libepocharray.so")).parent
    sh(f"g++ -std=c++20 -O2 -Wall -Wextra -pthread $CXXFLAGS {HERE}/*.cc -I{args.prefix}/include "
       f"-L{library} -Wl,-rpath,{library} -lepocharray -lz -o {args.folder}/client")


def main():
    args = parse_arguments()
    if args.inside:
        return run_inside(args, Job(*json.loads(args.inside)))
    jobs = chosen_jobs(args)
    args.folder.mkdir(parents=True, exist_ok=True)
    build_client(args)
    with concurrent.futures.ProcessPoolExecutor(args.parallel) as pool:
        results = list(pool.map(run_job, [args] * len(jobs), jobs))
    (args.folder / "client").unlink()
    counts = sum((counts for counts, _ in results), collections.Counter())
    for (promise, what), count in sorted(counts.items()):
        print(f"{promise:18} {what:56} {count:13,}")
    breaches = sum(breaches for _, breaches in results)
    print(f"{len(jobs)} jobs, {breaches} breaches")
    return 1 if breaches or not jobs else 0


if __name__ == "__main__":
    sys.exit(main())
