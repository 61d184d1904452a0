"""Times the main job on 8 pretend hosts, clean and with three hosts lost in turn and replaced.

    /usr/bin/python3 tests/promises/time_losses.py FOLDER [SEED [CACHE]]

It needs root. Each lost host goes silent and loses its disk, and a new host is added 5 s later.
Every option but the cache has its default.
"""
import json
import pathlib
import shutil
import sys
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "cluster"))

from harness import EPOCHARRAY
from job import Job, Shape
from main_job_storm import DIGESTS, PATIENCE_S

MACHINES = 8
LOST = 0, 6, 2  # The first has the root. It and the last have members of etcd.
REPLACED_AFTER_S = 5


def run(folder, options, loss_times_s):
    """Returns the job's seconds and its result."""
    with Job(folder, Shape(machines=MACHINES, spares=len(LOST))) as job:
        listed = range(MACHINES)
        began = time.monotonic()
        launchers = job.hosts.launch_all(*options, among=listed)
        for spare, (host, at_s) in enumerate(zip(LOST, loss_times_s), MACHINES):
            time.sleep(max(0, began + at_s - time.monotonic()))
            job.hosts.isolate(host)
            job.hosts.destroy(host)
            del launchers[host]
            time.sleep(REPLACED_AFTER_S)
            launchers[spare] = job.hosts.launch(spare, "--host", job.hosts.addresses[spare],
                                                *options, among=listed)
        while not (told := [each for each in launchers.values()
                            if each.stdout or each.process.poll()]):
            time.sleep(0.05)
        seconds = time.monotonic() - began
        for host in launchers.keys() & listed:  # An added host may have come too late.
            launchers[host].succeeds(PATIENCE_S)
        return seconds, told[0].result()


def main(folder, seed=1, cache="32MiB"):
    folder = pathlib.Path(folder)
    options = ["--cache", cache, "--", EPOCHARRAY, "bench", "job", "--json", "--steps", 12,
               "--seed", seed]
    clean_s, clean = run(folder / "clean", options, [])
    troubled_s, troubled = run(folder / "troubled", options,
                               [clean_s * part for part in (0.2, 0.45, 0.7)])
    same = all(troubled[digest] == clean[digest] for digest in DIGESTS)
    print(json.dumps({"same": same, "points": clean["points"], "clean_s": clean_s,
                      "troubled_s": troubled_s, "ratio": troubled_s / clean_s,
                      "recoveries": troubled["recoveries"]}))
    if not same:
        return 1
    shutil.rmtree(folder)
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
