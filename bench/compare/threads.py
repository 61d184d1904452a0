#!/usr/bin/env python3
"""Compares workers of many threads with as many workers of one thread, in alternating runs.

It prints one line of JSON for each run. journal/io-threads.md quotes it.
"""
import argparse
import json
import subprocess

KEPT = ("ok", "seconds", "cpu_seconds", "rss_over_cache_mib", "neighbour_digest", "cold_mb_per_s",
        "ops_per_s")


def jobs():
    for workers, threads in (16, 1), (4, 4), (2, 8), (2, 16):
        yield (f"job --workers {workers} --machines {min(workers, 4)} --threads {threads} "
               f"--cache {2048 // workers}MiB")


def reads():
    for prefetch in 0, 16:
        common = f"read --seconds 2 --prefetch {prefetch} --no-machine-sharing"
        yield f"{common} --pattern own --workers 1 --machines 1 --threads 16 --cache 256MiB"
        yield f"{common} --pattern own --workers 16 --machines 1 --cache 16MiB"
        yield f"{common} --pattern peer --workers 3 --machines 3 --threads 16 --cache 128MiB"
        yield f"{common} --pattern peer --workers 48 --machines 3 --cache 8MiB"


def main():
    suites = {"jobs": jobs, "reads": reads}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/epocharray")
    parser.add_argument("--suites", nargs="+", choices=suites, default=list(suites))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--options", default="", help="for every run, such as --options=--tls")
    arguments = parser.parse_args()
    for _ in range(arguments.rounds):
        for case in (case for suite in arguments.suites for case in suites[suite]()):
            words = f"bench {case} {arguments.options}".split()
            done = subprocess.run([arguments.program, *words, "--json"], capture_output=True,
                                  text=True, check=True)
            figures = json.loads(done.stdout.splitlines()[-1])
            kept = {key: figures[key] for key in KEPT if key in figures}
            print(json.dumps({"command": " ".join(words), **kept}), flush=True)


if __name__ == "__main__":
    main()
