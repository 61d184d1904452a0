#!/usr/bin/python3
"""Takes program.py through many allocations, under faults, while a reader checks its checkpoints.

Usage: storm.py FOLDER SEED STEPS [hosts]. With `hosts` it needs root, for network namespaces."""
import collections
import os
import pathlib
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time

HERE = pathlib.Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "cluster"))
from harness import BUILD, EPOCHARRAY, children, send  # noqa: E402
from namespaces import Hosts  # noqa: E402

sys.path.insert(0, str(BUILD / "python"))
import epocharray as ea  # noqa: E402
import program  # noqa: E402

FOLDER, SEED, STEPS = pathlib.Path(sys.argv[1]).resolve(), int(sys.argv[2]), int(sys.argv[3])
CHECKPOINTS = FOLDER / "ckpt"
ENVIRONMENT = {**os.environ, "PYTHONPATH": str(BUILD / "python"), "OPENBLAS_NUM_THREADS": "1"}
EXPECTED = program.digests(SEED, STEPS)
STOPPED = 75
draw = random.Random(SEED)
counts = collections.Counter()


def broken(what):
    counts["BROKEN"] += 1
    print("BROKEN:", what, flush=True)


def start(*words, wrapper=(), env=None):
    counts["launchers"] += 1
    log = FOLDER / f"log-{counts['launchers']}"
    with log.open("w") as output:
        print(*words, file=output, flush=True)
        process = subprocess.Popen(list(map(str, [*wrapper, EPOCHARRAY, *words])), stdout=output,
                                   stderr=output, env=ENVIRONMENT, cwd=FOLDER)
    process.log = log
    return process


def saved_steps(launchers):
    text = "".join(launcher.log.read_text() for launcher in launchers)
    return [int(step) for step in re.findall(r"saved step (\d+)\.", text)]


def checkpointed_step():
    if not any(CHECKPOINTS.glob("checkpoint-*")):
        return -1
    return ea.open(CHECKPOINTS).attrs.get("step", -1)


def read_checkpoints(done):
    last = 0
    while not done.wait(0.01):
        if checkpointed_step() < 0 or (store := ea.open(CHECKPOINTS)).epoch == last:
            continue
        if store.epoch < last:
            broken(f"epoch {store.epoch} came after {last}")
        last, step = store.epoch, store.attrs["step"]
        try:
            if program.digest(store) != EXPECTED[step]:
                broken(f"the checkpoint of epoch {last}, step {step}, has other bytes")
            counts["checkpoints read"] += 1
        except ea.DataUnavailable as error:
            counts["pruned while read"] += 1
            if ea.open(CHECKPOINTS).epoch == last and step != STEPS - 1:
                broken(f"the last checkpoint can't be read: {error}")


class OneHost:
    def __init__(self, folder):
        machines = draw.randint(1, 4)
        self.shape = ["--dir", folder, "--machines", machines, "--max-restarts", 1000,
                      "--workers", machines + draw.randint(0, 1)]

    def launch(self, job):
        self.launchers = {0: start("run", *self.shape, *job)}

    def harm(self):
        if workers := sorted(children(self.launchers[0].pid)):
            worker = draw.choice([workers[0], *workers])
            send(worker, draw.choice([signal.SIGKILL, signal.SIGSTOP]))
            time.sleep(draw.uniform(0, 3))
            send(worker, signal.SIGCONT)

    def crash(self):
        if self.launchers[0].poll() is None:
            for pid in self.launchers[0].pid, *children(self.launchers[0].pid):
                send(pid, signal.SIGKILL)
        time.sleep(0.5)

    remove = crash


class SeveralHosts:
    def __init__(self, folder):
        folder.mkdir()
        self.hosts = Hosts(draw.randint(3, 4), folder, start)
        self.hosts.create()

    def launch(self, job):
        self.job, self.launchers = job, self.hosts.launch_all(*job)

    def harm(self):
        host, kind = draw.choice([0, *self.launchers]), draw.choice(["crash", "pause", "cut"])
        if kind == "crash":
            self.hosts.crash(host)
            self.launchers[host] = self.hosts.launch(host, *self.job)
            return time.sleep(4)
        self.hosts.isolate(host) if kind == "cut" else self.hosts.signal(host, signal.SIGSTOP)
        time.sleep(draw.uniform(0, 5))
        self.hosts.heal() if kind == "cut" else self.hosts.signal(host, signal.SIGCONT)

    def crash(self):
        self.hosts.crash(*self.launchers)

    def remove(self):
        self.crash()
        self.hosts.remove()


def read_stopped_store(least_step):
    store = ea.open(FOLDER / "store")
    counts["stopped stores read"] += 1
    if store.attrs["step"] < least_step or program.digest(store) != EXPECTED[store.attrs["step"]]:
        broken(f"the stopped store is wrong at step {store.attrs['step']}, after {least_step}")
    if draw.random() < 0.5 and start("checkpoint", CHECKPOINTS, "--dir", "store").wait() != 0:
        broken("the stopped store can't be checkpointed")


last_codes = []


def allocation(cluster):
    """Returns whether the program has finished."""
    before = checkpointed_step()
    # The last job is dead. Only one that has stopped at a checkpoint must leave no need to say so.
    head = max((int(each.name[5:]) for each in CHECKPOINTS.glob("head-*")), default=0)
    word = ["--abandon-store", head] if head and STOPPED not in last_codes else []
    cluster.launch([*word, "--cache", "4MiB", "--block-size", "4KiB", "--failure-timeout", 2,
                    "--checkpoint", CHECKPOINTS, "--keep-checkpoints", draw.randint(1, 3),
                    "--checkpoint-every", draw.choice(["1ms", "20ms", "200ms"]), "--run", "storm",
                    "--resume", "--", sys.executable, HERE / "program.py", SEED, STEPS])
    launchers = cluster.launchers.values()

    def wait(timeout_s, enough=lambda: False):
        end = time.time() + timeout_s
        while time.time() < end and not enough() and None in [each.poll() for each in launchers]:
            time.sleep(0.01)

    sign = draw.choice(["saved step", "saved step|restoring"])
    wait(90, lambda: any(re.search(sign, each.log.read_text()) for each in launchers))
    for _ in range(draw.randint(0, 3)):
        if checkpointed_step() < STEPS - 1:
            cluster.harm()
            counts["faults"] += 1
            wait(draw.uniform(0, 3))
    wait(draw.choice([0, 1]))
    ending = draw.choice(["crash", "SIGUSR1"])
    counts[ending] += 1
    if ending == "crash":
        cluster.crash()
    else:
        draw.choice(list(launchers)).send_signal(signal.SIGUSR1)
    wait(45)
    codes, steps = [each.poll() for each in launchers], saved_steps(launchers)
    last_codes[:] = codes
    logs = [each.log.name for each in launchers]
    cluster.crash()
    if not set(codes) <= {0, -signal.SIGKILL if ending == "crash" else STOPPED}:
        broken(f"{ending} gave {codes}: {logs}")
    if STOPPED in codes and steps and checkpointed_step() < max(steps):
        broken(f"step {max(steps)} was saved, but is not in the last checkpoint: {logs}")
    if steps and min(steps) < before - 1:
        broken(f"it went on from step {min(steps)}, although {before} was checkpointed: {logs}")
    if steps and isinstance(cluster, OneHost):
        read_stopped_store(max(steps))
    return 0 in codes


def main():
    FOLDER.mkdir(parents=True)
    done = threading.Event()
    threading.excepthook = lambda failure: broken(f"the reader failed: {failure.exc_value!r}")
    threading.Thread(target=read_checkpoints, args=(done,)).start()
    has_finished = False
    try:
        while not has_finished and counts["BROKEN"] < 5:
            cluster = (SeveralHosts if "hosts" in sys.argv[4:] else OneHost)(FOLDER / "store")
            try:
                has_finished = any(allocation(cluster) for _ in range(draw.randint(1, 3)))
            finally:
                cluster.remove()
                shutil.rmtree(FOLDER / "store")
    finally:
        done.set()
    if program.digest(ea.open(CHECKPOINTS)) != EXPECTED[-1]:
        broken("the last checkpoint is not the model's")
    print(dict(counts))
    return counts["BROKEN"] != 0


if __name__ == "__main__":
    sys.exit(main())
