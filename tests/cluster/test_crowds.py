"""Up to a thousand workers on this host, watched from outside. `pytest -s` shows the figures."""

import json
import os
import pathlib
import re
import time

import pytest

from harness import CORES, peak_rss_bytes
from programs import KIB, MIB

MEMORY_GIB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE") >> 30
MOST_WORKERS = min(1000, 32 * CORES, 10 * MEMORY_GIB)
ALLOWANCE = 32 * MIB


def kernel_figures():
    """Of the whole host."""
    sockets = pathlib.Path("/proc/net/sockstat").read_text()
    in_use, pages = re.search(r"TCP: inuse (\d+).* mem (\d+)", sockets).groups()
    memory = dict(re.findall(r"(\w+): +(\d+) kB", pathlib.Path("/proc/meminfo").read_text()))
    return {"sockets": int(in_use), "socket_memory_mib": int(pages) * os.sysconf("SC_PAGESIZE") >> 20,
            "kernel_slab_mib": int(memory["SUnreclaim"]) >> 10,
            "page_cache_mib": int(memory["Cached"]) - int(memory["Shmem"]) >> 10}


def run_crowd(store, folder, peers, timeout_s):
    began = time.monotonic()
    before = kernel_figures()
    # This is about the memory that connections take, and so every read must use one.
    job = store.run("Driven.Crowd", "--max-restarts", 0, "--no-machine-sharing", peers=peers,
                    wrapper=["prlimit", "--nofile=20000"])
    growth = dict.fromkeys(before, 0)
    while "saved 'check'" not in job.stdout:
        assert job.process.poll() is None and time.monotonic() < began + timeout_s
        for name, value in kernel_figures().items():
            growth[name] = max(growth[name], value - before[name])
        time.sleep(0.2)
    pids = job.workers().values()
    figures = {"workers": len(pids), "peers": peers, "cache_mib": store.cache / MIB,
               "peak_rss_mib": max(map(peak_rss_bytes, pids)) / MIB,
               "most_descriptors": max(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids),
               "peak_growth": growth}
    (folder / "measured.flag").touch()
    totals = job.succeeds().result()
    print(json.dumps(figures | {"seconds": round(time.monotonic() - began, 1)} | totals))
    assert totals["workers"] == len(pids) == store.workers and totals["aborts"] == 0
    assert totals["most_tree_neighbours"] <= 32
    assert totals["peer_fetches"] >= 0.9 * peers * store.workers
    assert figures["peak_rss_mib"] * MIB <= store.cache + ALLOWANCE
    return totals


@pytest.mark.alone
def test_a_thousand_workers_write_sync_and_read_one_anothers_data(make_store, folder):
    store = make_store(workers=MOST_WORKERS, machines=max(2, MOST_WORKERS // 10), cache=4 * MIB,
                       block_size=16 * KIB)
    run_crowd(store, folder, peers=8, timeout_s=600)


@pytest.mark.alone
def test_memory_stays_bounded_when_each_reads_from_and_writes_to_every_other(make_store, folder):
    """With EPOCHARRAY_FULL_SIZE=1 it has 1,000 workers, takes minutes, and has the widest tree."""
    workers = MOST_WORKERS if os.environ.get("EPOCHARRAY_FULL_SIZE") else min(MOST_WORKERS, 100)
    store = make_store(workers=workers, machines=max(2, workers // 25), cache=4 * MIB,
                       block_size=16 * KIB)
    run_crowd(store, folder, peers=workers - 1, timeout_s=3000)


def test_memory_stays_bounded_while_many_times_the_cache_passes_through(make_store, folder):
    store = make_store(workers=2, cache=48 * MIB, block_size=64 * KIB)
    job = store.run("Driven.CheckAndWrite", "--threads", 4, write=1, linger=1,
                    words=4 * store.workers * store.cache // 8)
    job.wait_for_output("done", timeout_s=300)
    peaks = [peak_rss_bytes(pid) for pid in job.workers().values()]
    assert store.cache / 2 < min(peaks) and max(peaks) <= store.cache + ALLOWANCE
    (folder / "go on.flag").touch()
    job.succeeds()


def peak_rss_when_done(job, folder):
    job.wait_for_output("done", timeout_s=600)
    peak = max(map(peak_rss_bytes, job.workers().values()))
    print(f"peak RSS {peak / MIB:.1f} MiB")
    (folder / "go on.flag").touch()
    job.succeeds()
    return peak


def test_memory_stays_bounded_under_millions_of_scattered_claims(make_store, folder):
    store = make_store(workers=2, cache=4 * MIB, block_size=4 * KIB)
    job = store.run("Driven.ScatteredClaims", claims=4_000_000)
    assert peak_rss_when_done(job, folder) <= store.cache + ALLOWANCE
    assert job.result()["claim_blocks_read"] > 0


def test_memory_stays_bounded_while_three_terabytes_are_discarded(make_store, folder):
    store = make_store(workers=2, cache=4 * MIB, block_size=64 * KIB)
    job = store.run("Driven.DiscardThreeTerabytes")
    assert peak_rss_when_done(job, folder) <= store.cache + ALLOWANCE
