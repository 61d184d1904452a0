#!/usr/bin/python3
"""Measures what slow machines cost the main job, on throttled pretend hosts. Needs root, and the
blkio and cpu controllers of cgroup v1. A job takes about two real cores and 6 GB of memory.

    bench/stragglers/run.py equal link moving --parallel 3 --out logs

It ends with one line of JSON. `over_ideal` is a case's time, times the capacity that its hosts have
left, over the time of equal hosts. A host counts with the share of its worst part, so 1 means that
slow hosts cost only what they lack. The exit code is 1 if a job has failed or a digest differs.
With --out, each case keeps its logs, and records for bench/timeline/table.py.
"""

import argparse
import concurrent.futures
import contextlib
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/cluster"))
sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/promises"))

from disks import keep_mounts_to_this_process
from harness import EPOCHARRAY, ROOT
from throttled_hosts import Speed, ThrottledHosts

Result = dict[str, Any]
#: For each host that is slow: the share of the usual speed that its parts have.
Slowness = dict[int, dict[str, float]]

WORST = {"link": 1 / 8, "disk": 1 / 10, "cpu": 1 / 4}
LEDGER_HOSTS = 5
MOVES_EVERY_S = 20
CRAWLS_AFTER_S, CRAWL_BYTES_PER_S = 3, 50_000
LOSS_PERCENT = 5


def apart(hosts: int, count: int, shift: int = 0) -> list[int]:
    """Hosts that are no neighbours. Without a shift, none is the root or runs etcd."""
    spacing = (hosts - LEDGER_HOSTS) / count
    return [(LEDGER_HOSTS + shift + int(index * spacing)) % hosts for index in range(count)]


def one_of_each(hosts: int, shift: int) -> Slowness:
    return {host: {part: WORST[part]} for host, part in zip(apart(hosts, 3, shift), WORST)}


def two_with(part: str, share: float) -> Callable[[int, float], Slowness]:
    return lambda hosts, _: {host: {part: share} for host in apart(hosts, 2)}


#: Each takes the number of hosts, and the seconds since the load began.
CASES: dict[str, Callable[[int, float], Slowness]] = {
    "equal": lambda *_: {},
    **{part: two_with(part, share) for part, share in WORST.items()},
    "mixed": lambda hosts, _: one_of_each(hosts, 0),
    "moving": lambda hosts, seconds: one_of_each(hosts, 5 * int(seconds / MOVES_EVERY_S)),
    "mild": lambda hosts, _: {host: dict.fromkeys(WORST, 0.5) for host in range(3, hosts, 4)},
    "root": lambda *_: {0: {"link": WORST["link"]}},
    # One TCP connection crawls, as after a collapse of congestion control. No capacity is lost.
    "connection": lambda hosts, _: {apart(hosts, 1)[0]: {"connection": 1}},
    # Hosts that lose packets count as if they were off.
    "lossy": two_with("loss", 0),
}


def capacity_in(case: str, hosts: int) -> float:
    return 1 - sum(1 - min(parts.values()) for parts in CASES[case](hosts, 0).values()) / hosts


def launch(hosts: ThrottledHosts, options: argparse.Namespace) -> None:
    scrub_rate = int(Speed().disk_mb_s * 1e6 / 64)  # The default would take most of such a disk.
    arguments = [
        *("--threads", 1, "--cache", "64MiB", "--disk", options.points_per_host * 64 * 7),
        *("--scrub-rate", scrub_rate, "--progress", "lines", "--", EPOCHARRAY),
        *("bench", "job", "--json", "--steps", options.steps),
        *("--points", options.hosts * options.points_per_host),
    ]
    for host in range(options.hosts):
        hosts.set_speed(host, Speed())
        hosts.launchers.append(
            hosts.launch(host, *arguments, env={"EPOCHARRAY_STORE_IN_MEMORY": "1"})
        )


def trouble(hosts: ThrottledHosts, case: str, limit_s: float) -> bool:
    """Slows the hosts from the load until the job's end. False if a fault found no place."""
    began, deadline = None, time.monotonic() + limit_s
    faults = {
        host for host, parts in CASES[case](len(hosts.launchers), 0).items() if parts.keys() - WORST
    }
    while time.monotonic() < deadline:
        codes = [launcher.process.poll() for launcher in hosts.launchers]
        if 0 in codes or None not in codes:
            break
        time.sleep(0.25)
        hosts.limit_workers()
        if began is None:
            if not any("load: started" in launcher.stderr for launcher in hosts.launchers):
                continue
            began = time.monotonic()
        seconds = time.monotonic() - began
        slow = CASES[case](len(hosts.launchers), seconds)
        for host in range(len(hosts.launchers)):
            hosts.set_speed(host, Speed().times(slow.get(host, {})))
        for host in sorted(faults):
            if "loss" in slow[host]:
                hosts.lose_packets_at_switch(host, LOSS_PERCENT)
            elif seconds < CRAWLS_AFTER_S or not hosts.slow_a_connection(host, CRAWL_BYTES_PER_S):
                continue
            faults.remove(host)
    return not faults


def run_case(case: str, logs: Path, options: argparse.Namespace) -> Result:
    logs.mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        hosts = ThrottledHosts(options.hosts, folder, logs, stack)
        launch(hosts, options)
        for host in range(options.hosts):
            command = [sys.executable, ROOT / "bench/timeline/record.py", hosts.folder(host)]
            record = stack.enter_context((logs / f"host-{host}.csv").open("w"))
            stack.callback(stack.enter_context(subprocess.Popen(command, stdout=record)).kill)
        has_its_faults = trouble(hosts, case, options.limit)
        printed = [each for each in hosts.launchers if "neighbour_digest" in each.stdout]
    if not printed or not has_its_faults:
        return {"ok": False, "error": "no connection was busy" if printed else "no result"}
    job = printed[0].result()
    kept = (
        "ok",
        "seconds",
        "phases",
        "recoveries",
        "network_bytes_per_point",
        "fullest_disk_over_mean",
    )
    digests = [job["neighbour_digest"], job["motion_digest"]]
    print(f"{logs.name}: {job['seconds']:.1f} s", file=sys.stderr)
    return {name: job[name] for name in kept} | {"digests": digests}


def compare(cases: list[str], results: dict[str, Result], hosts: int) -> Result:
    done = [(case, name, each) for case, (name, each) in zip(cases, results.items()) if each["ok"]]
    equal = [each["seconds"] for case, _, each in done if case == "equal"]
    ratios = {
        name: round(each["seconds"] * capacity_in(case, hosts) / statistics.median(equal), 2)
        for case, name, each in (done if equal else ())
    }
    is_right = len(done) == len(cases) and len({tuple(each["digests"]) for *_, each in done}) == 1
    return {"ok": is_right, "over_ideal": ratios, "cases": results}


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("cases", nargs="*", help=f"of {', '.join(CASES)}; all by default")
    parser.add_argument("--hosts", type=int, default=16, choices=range(8, 251), metavar="8..250")
    parser.add_argument("--points-per-host", type=int, default=1_200_000)
    parser.add_argument("--steps", type=int, default=1, help="of gravity")
    parser.add_argument("--parallel", type=int, default=1, help="jobs at a time")
    parser.add_argument("--limit", type=float, default=900, help="seconds for a job and its checks")
    parser.add_argument("--out", type=Path, help="a new folder for the logs")
    options = parser.parse_args()
    if unknown := set(options.cases) - CASES.keys():
        parser.error(f"there is no case {', '.join(unknown)}")
    cases = options.cases or list(CASES)
    cases = ["equal"] * ("equal" not in cases) + cases
    names = [f"{case}-{cases[: index + 1].count(case)}" for index, case in enumerate(cases)]
    keep_mounts_to_this_process()
    with (
        tempfile.TemporaryDirectory() as scratch,
        concurrent.futures.ThreadPoolExecutor(options.parallel) as pool,
    ):
        out = Path(options.out or scratch).resolve()
        results = pool.map(lambda case, name: run_case(case, out / name, options), cases, names)
        outcome = compare(cases, dict(zip(names, results)), options.hosts)
    print(json.dumps(outcome))
    return 0 if outcome["ok"] else 1


if __name__ == "__main__":
    sys.exit(main())
