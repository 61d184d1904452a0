"""What the cases about sick hosts and large jobs share, beside rig.py."""

import collections
import contextlib
import os
import re
import select
import signal
import socket
import subprocess
import threading
import time

import rig


def narrow(host, mbit_s, queue_ms=100, burst="128k"):
    """Limits a host's link in both directions. It may be called again."""
    limit = f"root tbf rate {mbit_s}mbit burst {burst} latency {queue_ms}ms"
    rig.sh(
        f"tc qdisc replace dev {host.name} {limit} && tc -n {host.name} qdisc replace dev eth0 {limit}"  # noqa: E501
    )


def widen(host):
    rig.sh(f"tc qdisc del dev {host.name} root && tc -n {host.name} qdisc del dev eth0 root")


@contextlib.contextmanager
def stutter(groups, stopped_s, running_s):
    """Stops each list of processes in turn for `stopped_s`, with `running_s` between two stops."""
    is_over = threading.Event()

    def work():
        while groups and not is_over.is_set():
            for pids in groups:
                rig.send(pids, signal.SIGSTOP)
                time.sleep(stopped_s)
                rig.send(pids, signal.SIGCONT)
                if is_over.wait(running_s):
                    return

    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def lines(cluster, pattern):
    """Of all hosts' logs."""
    return sorted(
        {
            line
            for host in cluster.hosts
            if host.log.exists()
            for line in host.text().splitlines()
            if re.search(pattern, line)
        }
    )


def is_named(cluster, host):
    return bool(lines(cluster, rf"machine {re.escape(host.address)} is sick"))


def delay_switch(cluster, round_trip_ms):
    """Puts a switch between the hosts that holds each packet for half of that round trip. It drops none."""  # noqa: E501
    for host in cluster.hosts:
        rig.sh(
            f"ip link set {host.name} nomaster && ip -n {host.name} route replace 10.88.0.0/24 dev eth0 congctl cubic"  # noqa: E501
        )
    ports = []
    for host in cluster.hosts:
        port = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        for level, option, value in (
            (263, 15, 1),
            (263, 23, 1),
            (1, 32, 64 << 20),
            (1, 33, 64 << 20),
        ):
            port.setsockopt(
                level, option, value
            )  # Large frames stay whole; no echoes; large buffers.
        port.bind((host.name, 3))
        port.setblocking(False)
        ports.append(port)
    if os.fork() == 0:
        try:
            _forward(ports, round_trip_ms / 2000)
        finally:
            os._exit(0)
    for port in ports:
        port.close()


def _forward(ports, delay_s):
    queue, port_of = collections.deque(), {}
    while True:
        wait_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        for port in select.select(ports, [], [], wait_s)[0]:
            with contextlib.suppress(OSError):
                for _ in range(16):
                    frame = port.recv(70_000)
                    port_of[frame[16:22]] = port
                    queue.append((time.monotonic() + delay_s, port, frame))
        while queue and queue[0][0] <= time.monotonic():
            _, source, frame = queue.popleft()
            known = port_of.get(frame[10:16])
            for port in [known] if known else ports:
                if port is not source:
                    with contextlib.suppress(OSError):
                        port.send(frame)


def link_mb_s(source, target, seconds=1.5):
    """What one TCP connection carries between two hosts."""
    sink = (
        "import socket,time\ns=socket.create_server(('',9))\nprint(flush=True)\nc=s.accept()[0];t=time.time();n=0;b=bytearray(1<<20)\n"  # noqa: E501
        f"while time.time()-t<{seconds}: n+=c.recv_into(b)\nprint(n/(time.time()-t)/1e6)"
    )
    pour = f"import socket\nc=socket.create_connection(('{target.address}',9));b=bytes(1<<20)\nwhile 1: c.sendall(b)"  # noqa: E501
    receiver = subprocess.Popen(
        ["ip", "netns", "exec", target.name, rig.PYTHON, "-c", sink],
        stdout=subprocess.PIPE,
        text=True,
    )
    receiver.stdout.readline()
    subprocess.run(
        ["ip", "netns", "exec", source.name, rig.PYTHON, "-c", pour],
        stderr=subprocess.DEVNULL,
        timeout=30,
    )
    return float(receiver.communicate()[0])


# Like the main job's load: each step fills a new array with bytes that don't compress, and drops it.  # noqa: E501
LOADS = """
import os, sys
import epocharray as ea
import numpy as np

job = ea.join()
noise = np.random.default_rng(1).integers(0, 2**64, 1 << 21, dtype="u8")

def step(state):
    array = job.array("load", int(sys.argv[1]), "u8")
    def fill(phase):
        for rows in phase.share(array):
            array[rows] = noise[:rows.stop - rows.start]
        phase.max("stop", int(os.path.exists("stop")))
    stop = job.phase("fill", fill)["stop"]
    array.drop()
    with open("steps", "a") as steps:
        steps.write(f"{state[0] + 1}\\n")
    return [state[0] + 1, int(stop)]

job.loop("steps", [0, 0], lambda state: not state[1], step)
"""


def wait_until_named(cluster, host, job, limit_s):
    """The seconds until a log calls that host sick, or None; and the job's steps a second meanwhile."""  # noqa: E501
    before, began = job.done(), time.monotonic()
    while not is_named(cluster, host) and time.monotonic() < began + limit_s:
        job.pace(0.5)
    seconds = max(time.monotonic() - began, 0.1)
    return seconds if is_named(cluster, host) else None, (job.done() - before) / seconds
