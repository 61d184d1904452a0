#!/usr/bin/python3
"""Runs jobs under faults, and holds their records against the promises. Needs root."""

import argparse
import collections
import concurrent.futures
import contextlib
import random
import shutil
import subprocess
import sys
from pathlib import Path

import stranger  # noqa: F401, adds to FAULTS
from cluster import Cluster, Stuck, sh
from disk_faults import scribble
from faults import FAULTS, linger, power_off_all
from judge import Judge

HERE = Path(__file__).resolve().parent
Shape = collections.namedtuple("Shape", "hosts workers threads block style tls site_etcd")
SHAPES = [  # A job's seed picks one.
    Shape(5, 2, 2, 16384, "phases", False, False),
    Shape(3, 2, 3, 65536, "loop", True, False),
    Shape(4, 1, 4, 4096, "loop", False, False),
    Shape(3, 3, 2, 4096, "phases", True, False),
    Shape(6, 3, 1, 16384, "loop", False, True),
]


def make_pool(dice):
    half = 16 << 20
    return dice.randbytes(half) + b"".join(dice.randbytes(4) * 8 for _ in range(half // 32))


def drive(cluster, names):
    for host in cluster.hosts:
        host.start()
    linger(cluster, 1.5)
    cluster.note("fault", name="blackout_at_the_start")
    FAULTS["blackout"](cluster, *cluster.hosts)
    cluster.await_commits()
    for name in names:
        linger(cluster, 1)
        hosts = cluster.random.sample(cluster.hosts, len(cluster.hosts))
        cluster.note("fault", name=name, hosts=[host.number for host in hosts])
        cluster.mark_logs(f"{name} {[host.number for host in hosts]}")
        FAULTS[name](cluster, *hosts)
        cluster.await_commits()
    (cluster.folder / "stop").touch()
    linger(cluster, 0.2)
    cluster.note("fault", name="kill_worker_at_the_end")
    FAULTS["kill_worker"](cluster, cluster.random.choice(cluster.hosts))
    cluster.note("exits", run="the job", codes=cluster.await_exits())


def follow_up(cluster):
    """The store outlives the job: both copies are sound, and it can lose a disk even now."""
    def run(name, program):
        cluster.mark_logs(name)
        for host in cluster.hosts:
            host.launch(program=program)
        cluster.note("exits", run=name, codes=cluster.await_exits())

    run("verify", [cluster.command, "verify"])
    power_off_all(cluster.hosts)
    cluster.random.choice(cluster.hosts).wipe()
    for host in cluster.hosts:
        host.boot()
    run("a second job, less one disk", cluster.client("second"))

    # More damage than it can survive gives an error, and still no wrong byte.
    with cluster.failing("DataUnavailable", "array '.*', records"):
        for host in cluster.hosts:
            for path in host.disk.rglob("blocks"):
                with path.open("r+b") as file:
                    scribble(file, path.stat().st_size, cluster)
        for host in cluster.hosts:
            host.launch(program=cluster.client("third"))
    cluster.note("finished")


def run_inside(args, folder):
    for mount in sh("findmnt -rno TARGET,SOURCE").splitlines():
        target, source = Path(mount.split()[0]), mount.split()[-1]
        needed = any(path.is_relative_to(target) for path in (folder, args.prefix, HERE))
        if source.startswith("/dev/loop") and not needed:
            sh(f"umount -l {target} || true")  # Our copy of the mount would keep it busy.
    dice = random.Random(args.seed)
    (folder / "pool").write_bytes(make_pool(dice))
    (folder / "secret").touch(0o600)
    (folder / "secret").write_text(dice.randbytes(32).hex())
    names = args.faults or dice.sample(sorted(FAULTS), len(FAULTS))
    names = [name for name in names if name not in args.without]
    shape = SHAPES[args.seed % len(SHAPES)]
    cluster = Cluster(folder, args.prefix, args.folder / "client", shape, dice)
    with contextlib.suppress(Stuck):
        drive(cluster, names)
        follow_up(cluster)


def run_job(args, seed):
    """Returns the counts and the breaches. Keeps the record and the logs only after a breach."""
    folder = args.folder / f"job-{seed}"
    shutil.rmtree(folder, ignore_errors=True)
    (folder / "record").mkdir(parents=True)
    subprocess.run([
        "timeout", "-s", "KILL", "3600", "unshare", "--mount", "--net", "--pid", "--mount-proc",
        "--kill-child", "sh", "-c", '"$@"; exit', "init",  # The shell reaps orphans.
        sys.executable, __file__, "--inside", "--prefix", args.prefix, "--folder", args.folder,
        "--seed", str(seed), "--faults", *args.faults, "--without", *args.without])
    for image in folder.glob("*.img*"):
        image.unlink()
    judge = Judge(folder / "record", (folder / "pool").read_bytes())
    print(f"seed {seed}, {SHAPES[seed % len(SHAPES)]}: {len(judge.breaches)} breaches", flush=True)
    for promise, evidence in judge.breaches[:5]:
        print(f"  BREACH of '{promise}': {evidence}\n  see {folder}", flush=True)
    if not judge.breaches and not args.keep:
        shutil.rmtree(folder)
    return judge.counts, len(judge.breaches)


def absolute(text):
    return Path(text).resolve()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prefix", type=absolute, required=True, help="an installed epocharray")
    parser.add_argument("--folder", type=absolute, required=True, help="3 GB a running job")
    parser.add_argument("--seed", type=int, default=0, help="of the first job")
    parser.add_argument("--jobs", type=int, default=len(SHAPES))
    parser.add_argument("--parallel", type=int, default=len(SHAPES))
    parser.add_argument("--faults", nargs="*", default=[], metavar="NAME",
                        help=f"these, instead of all in a random order: {', '.join(FAULTS)}")
    parser.add_argument("--without", nargs="*", default=[], metavar="NAME", help="skip these")
    parser.add_argument("--keep", action="store_true", help="keep clean jobs' records too")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.inside:
        return run_inside(args, args.folder / f"job-{args.seed}")

    args.folder.mkdir(parents=True, exist_ok=True)
    library = next(args.prefix.rglob("libepocharray.so")).parent
    sh(f"g++ -std=c++20 -O2 -Wall -Wextra -pthread {HERE}/client.cc {HERE}/suspend.cc "
       f"-I{args.prefix}/include -L{library} -Wl,-rpath,{library} -lepocharray -lz "
       f"-o {args.folder}/client")
    seeds = range(args.seed, args.seed + args.jobs)
    with concurrent.futures.ProcessPoolExecutor(args.parallel) as pool:
        results = list(pool.map(run_job, [args] * args.jobs, seeds))
    (args.folder / "client").unlink()
    counts = sum((counts for counts, _ in results), collections.Counter())
    for (promise, what), count in sorted(counts.items()):
        print(f"{promise:18} {what:56} {count:13,}")
    breaches = sum(breaches for _, breaches in results)
    print(f"{args.jobs} jobs, {breaches} breaches")
    return 1 if breaches else 0


if __name__ == "__main__":
    sys.exit(main())
