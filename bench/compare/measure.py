#!/usr/bin/python3
"""Runs our benchmarks and their rivals side by side, and appends the figures to a file.

Each line of that file is one round of one suite. All that a mark compares is in the same suite, so
it was measured within a minute or two.
"""

import argparse
import contextlib
import json
import os
import pathlib
import socket
import subprocess
import sys
import tempfile
import time

CLIENTS = 8
TIMEOUT_S = 1800


def output_of(*command):
    command = [str(word) for word in command]
    print("$", *command, file=sys.stderr, flush=True)
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True,
                          timeout=TIMEOUT_S).stdout


def figures_of(*command):
    figures = json.loads(output_of(*command).splitlines()[-1])
    if not figures["ok"]:
        raise RuntimeError(f"wrong answers: {figures}")
    return figures


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


@contextlib.contextmanager
def redis_server(folder):
    port = free_port()
    server = subprocess.Popen(["redis-server", "--bind", "127.0.0.1", "--port", str(port),
                               "--save", "", "--dir", folder], stdout=subprocess.DEVNULL)
    try:
        while subprocess.run(["redis-cli", "-p", str(port), "ping"], capture_output=True).returncode:
            if server.poll() is not None:
                raise RuntimeError("redis-server did not start")
            time.sleep(0.05)
        yield port
    finally:
        server.kill()
        server.wait()


class Programs:
    """Each method runs one program, and returns its figures."""

    def __init__(self, build):
        self.build = build

    def ours(self, arguments):
        return figures_of(self.build / "bin/epocharray", "bench", *arguments.split(), "--json")

    def global_arrays(self, over_tcp):
        transport = {"pml": "ob1", "btl": "tcp,self", "btl_tcp_if_include": "lo", "osc": "pt2pt"}
        options = [word for pair in transport.items() for word in ("--mca", *pair)]
        return figures_of("mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
                          "-n", CLIENTS, *(options if over_tcp else []),
                          self.build / "bench/peers/global_arrays_reads")

    def redis(self):
        with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as servers:
            ports = [servers.enter_context(redis_server(folder)) for _ in range(CLIENTS)]
            return figures_of(self.build / "bench/peers/redis_reads", *ports)

    @staticmethod
    def fio():
        with tempfile.TemporaryDirectory() as folder:
            def mb_per_s(direction, *options):
                report = output_of("fio", "--name=limit", f"--directory={folder}", "--size=4G",
                                   "--direct=1", "--ioengine=libaio", "--iodepth=32",
                                   "--output-format=json", *options)
                return json.loads(report)["jobs"][0][direction]["bw_bytes"] / 1e6

            write = ["--rw=write", "--bs=1M", "--end_fsync=1"]
            timed = ["--time_based", "--runtime=4"]
            mb_per_s("write", *write)  # Allocating is slower than the disk's limit.
            return {"write_mb_per_s": mb_per_s("write", *write, *timed),
                    "read_mb_per_s": mb_per_s("read", "--rw=randread", "--bs=64k", *timed)}


def reads(run):
    return {"tcp": run.global_arrays(over_tcp=True),
            "zipf": run.ours("read --pattern zipf --cache 384MiB"),
            "redis": run.redis(),
            "zipf_prefetch": run.ours("read --pattern zipf --cache 128MiB --prefetch 16"),
            "shared_memory": run.global_arrays(over_tcp=False)}


def disk(run):
    return {"fio": run.fio(),
            "partitioned": run.ours("write --pattern partitioned"),
            "interleaved": run.ours("write --pattern interleaved"),
            "uniform": run.ours("read --pattern uniform --cache 32MiB --prefetch 16"),
            "scan": run.ours("read --pattern scan --cache 32MiB --prefetch 16")}


def hit(run):
    return {"hit": run.ours("hit")}


def sync(run):
    return {"small": run.ours("sync --blocks 50000"),
            "large": run.ours("sync --blocks 48000000"),
            "million": run.ours("sync --blocks 48000000 --changed 1000000 --syncs 1")}


def hot(run):
    return {"relief": run.ours("hot"), "no_relief": run.ours("hot --no-hot-relief")}


def pressure(run):
    return {"pressure": run.ours("pressure"),
            "pinned": run.ours("pressure --pinned 0.85 --reused 0.02 --epochs 20")}


def job(run):
    return {"par": run.ours("par"), "job": run.ours("job")}


def growth(run):
    usual = run.ours("job")
    return {"job": usual, "fourfold": run.ours(f"job --points {4 * usual['points']}")}


SUITES = {suite.__name__: suite for suite in [job, growth, hit, reads, disk, hot, sync, pressure]}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=pathlib.Path)
    parser.add_argument("--build", type=pathlib.Path, default="build")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=list(SUITES))
    options = parser.parse_args()
    run = Programs(options.build.resolve())
    for _ in range(options.rounds):
        for name in options.suites:
            numbers = {f"{program}.{key}": float(f"{value:.5g}")
                       for program, figures in SUITES[name](run).items()
                       for key, value in figures.items() if type(value) in (int, float)}
            with options.results.open("a") as results:
                print(json.dumps({"suite": name, "cores": os.cpu_count(), **numbers}), file=results)


if __name__ == "__main__":
    main()
