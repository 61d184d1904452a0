"""bench/timeline: the record of a running job, and the tables of where its time went."""

import csv
import re
import runpy
import subprocess
import sys

from harness import EPOCHARRAY, ROOT

RECORD, TABLE = ROOT / "bench/timeline/record.py", ROOT / "bench/timeline/table.py"
SYNCS = ROOT / "bench/timeline/syncs.py"


def rows_of_tables(*files):
    text = subprocess.check_output([sys.executable, TABLE, "--threads=1", *files], text=True)
    return [line.strip("| ").split(" | ") for line in text.splitlines() if line.startswith("|")]


def write_machine(path, name, busy_s, stolen=0.0, drained_s=0):
    """It computes for `busy_s` of a phase of 100 s, of which it first waits 20 s for a write."""
    columns = runpy.run_path(RECORD)
    with path.open("w") as file:
        names = (*columns["STATE"], *columns["HEALTH"], *columns["COUNTERS"])
        out = csv.DictWriter(file, ["unix_s", "worker", *names], 0)
        out.writeheader()
        for now in range(101):
            worked = min(now, busy_s)
            cpu_us = max(0, worked - 20) * (1 - stolen) * 1e6
            stolen_us = worked * stolen * 1e6
            idle_stage = "draining" if now <= drained_s else "drained"
            state = {
                "epoch": 5 + now // 50,
                "phase": "sort 1/1" if now < 100 else "next",
                "stage": "computing" if now < busy_s else idle_stage,
                "items_done": worked,
                "weight": 0.1 if stolen else 1,
                "awaited_machine": "slow" if now >= 50 else "",
                "awaited_part": "processor",
                "awaiting_workers": 16,
            }
            counters = {
                "cpu_user_us": cpu_us,
                "host_busy_us": cpu_us,
                "host_stolen_us": stolen_us,
                "host_idle_us": now * 1e6 - cpu_us - stolen_us,
                "waited_for_writes_us": 20e6 * (now >= 20),  # Counted only when it has ended.
                "disk_bytes_written": worked * 8e6,
                "disk_bytes": 1000,
            }
            out.writerow({"unix_s": now, "worker": f"{name}/0", **state, **counters})
        file.write("101,cut")


def test_the_table_shows_the_tail_and_its_cause(folder):
    for index in range(19):
        write_machine(folder / f"{index}.csv", f"fast{index}", busy_s=40)
    write_machine(folder / "slow.csv", "slow", busy_s=95, stolen=0.5)
    rows = rows_of_tables(*folder.glob("*.csv"))
    phase, finished, threads, _, rates, standstill, rollbacks = rows[2]
    assert (phase, finished, rollbacks) == ("sort", "40; 40; 95; 100", "0")
    assert (threads, rates, standstill) == ("50; 0; 50; 0; 0", "0; 0; 8", "60")
    assert rows[5][:4] == ["sort", "slow", "95", "95 for 40"]
    assert rows[5][5].split("; ")[2] == "50"
    assert rows[-1] == ["sort", "1.0; 1.0", "40", "processor of slow 40"]


def test_a_machine_has_not_finished_while_its_writes_are_stuck(folder):
    write_machine(folder / "stuck.csv", "stuck", busy_s=30, drained_s=80)
    write_machine(folder / "sound.csv", "sound", busy_s=40)
    assert rows_of_tables(*folder.glob("*.csv"))[5][:3] == ["sort", "stuck", "80"]


def test_a_real_job_is_recorded(start, folder):
    with (folder / "host.csv").open("w") as file:
        recorder = subprocess.Popen([sys.executable, RECORD, folder / "store"], stdout=file)
    try:
        shape = ("--workers", 2, "--machines", 2, "--threads", 1, "--cache", "16MiB")
        start("bench", "mixed", *shape, "--seconds", 4, "--dir", "store").succeeds()
        assert recorder.wait(60) == 0
    finally:
        recorder.kill()
    machines = {row[1] for row in rows_of_tables(folder / "host.csv")}
    assert {"machine-0", "machine-1"} <= machines


def test_the_debug_log_gives_a_row_for_each_sync(start, folder):
    shape = ("--workers", 2, "--machines", 2, "--threads", 1, "--cache", "16MiB")
    job = ("--", EPOCHARRAY, "bench", "job", "--points", 50000, "--steps", 0)
    run = start("run", *shape, *job, env={"EPOCHARRAY_LOG": "debug"})
    run.succeeds()
    (folder / "log").write_text(run.stderr)
    text = subprocess.check_output([sys.executable, SYNCS, folder / "log"], text=True)
    rows = [line.strip("| ").split(" | ") for line in text.splitlines()[2:]]
    assert [int(row[0]) for row in rows] == list(range(len(rows)))
    runs = sum(int(row[3].split(";")[0]) for row in rows if row[1].startswith("load") and row[3])
    assert runs == len(re.findall(r"item \d+ of 'load", run.stderr)) > 0
    assert all("(machine-" in row[6] for row in rows)
