"""Pretend hosts whose links, disks and processors are all limited, so that those limits set a job's
pace and the real machine does not."""

import contextlib
import dataclasses
import os
import re
import subprocess
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from disks import Disk
from harness import Command, wait_until
from namespaces import Hosts

CPU_PERIOD_US = 20_000
WORKER_PORT = 14703
#: A connection with so many unsent bytes carries blocks.
BUSY_BYTES = 100_000


@dataclasses.dataclass(frozen=True)
class Speed:
    link_mb_s: float = 8
    disk_mb_s: float = 20
    cores: float = 0.2

    def times(self, shares: Mapping[str, float]) -> "Speed":
        link, disk, cpu = (shares.get(part, 1) for part in ("link", "disk", "cpu"))
        return Speed(self.link_mb_s * link, self.disk_mb_s * disk, self.cores * cpu)


@contextlib.contextmanager
def control_group(controller: str, name: str) -> Iterator[Path]:
    """A new group of cgroup v1, below this process's own, so that its limits still hold."""
    own = re.search(
        rf"^\d+:(?:\w+,)*{controller}(?:,\w+)*:/(.*)", Path("/proc/self/cgroup").read_text(), re.M
    )
    if not own:
        raise RuntimeError(f"this needs the {controller} controller of cgroup v1")
    group = Path("/sys/fs/cgroup", controller, own[1], name)
    group.mkdir()
    try:
        yield group
    finally:
        wait_until(lambda: not (group / "tasks").read_text(), f"{group} to be empty")
        group.rmdir()


class ThrottledHosts(Hosts):  # type: ignore[misc]
    """`stack` ends their processes, and removes their namespaces, disks and groups."""

    def __init__(self, count: int, folder: Path, logs: Path, stack: contextlib.ExitStack) -> None:
        def start(*arguments: Any, **options: Any) -> Command:
            return Command(logs / f"host-{len(self.launchers)}", arguments, **options)

        super().__init__(count, folder, start)
        self.launchers: list[Command] = []
        self._speeds: dict[int, Speed] = {}
        self._groups = {
            (controller, host): stack.enter_context(control_group(controller, self.namespace(host)))
            for controller in ("blkio", "cpu")
            for host in range(count)
        }
        stack.callback(self.remove)
        self.create()
        for host in range(count):
            stack.callback(Disk(self.folder(host)).unmount)
            for namespace, device in self.ends_of_link(host):
                subprocess.run(
                    ["ip", "-n", namespace, "link", "set", device, "mtu", "9000"], check=True
                )
        stack.callback(self.crash, *range(count))

    def wrapper(self, host: int) -> list[str]:
        joins = f'echo 0 > {self._groups["blkio", host]}/cgroup.procs && exec "$@"'
        return ["sh", "-c", joins, "sh", *super().wrapper(host)]

    def set_speed(self, host: int, speed: Speed) -> None:
        if self._speeds.get(host) == speed:
            return
        self._speeds[host] = speed
        self.limit_link(host, speed.link_mb_s * 8)
        device = self.folder(host).stat().st_dev
        limit = f"{os.major(device)}:{os.minor(device)} {int(speed.disk_mb_s * 1e6)}"
        for way in "read", "write":
            (self._groups["blkio", host] / f"blkio.throttle.{way}_bps_device").write_text(limit)
        processor = self._groups["cpu", host]
        (processor / "cpu.cfs_period_us").write_text(str(CPU_PERIOD_US))
        (processor / "cpu.cfs_quota_us").write_text(
            str(max(1000, int(speed.cores * CPU_PERIOD_US)))
        )

    def limit_workers(self) -> None:
        """Gives new workers their hosts' processors. Launchers and etcd don't scale down."""
        for host, launcher in enumerate(self.launchers):
            # Each of the launcher's threads lists only the children that it has started.
            lists = Path(f"/proc/{launcher.process.pid}/task").glob("*/children")
            with contextlib.suppress(OSError):  # Any of them may have ended.
                for pid in " ".join(each.read_text() for each in lists).split():
                    if Path(f"/proc/{pid}/comm").read_text().strip() == "epocharray":
                        (self._groups["cpu", host] / "cgroup.procs").write_text(pid)

    def slow_a_connection(self, host: int, bytes_per_s: int) -> bool:
        """For good, and only what the host sends on it. False if none carries blocks just now."""
        ours = f"( sport {WORKER_PORT} or dport {WORKER_PORT} ) and not dst {self.addresses[host]}"
        command = ["ss", "-N", self.namespace(host), "-Htn", "state", "established", ours]
        sockets = [
            line.split() for line in subprocess.check_output(command, text=True).splitlines()
        ]
        _, unsent, source, target = max(sockets, key=lambda row: int(row[1]), default=["0"] * 4)
        if int(unsent) < BUSY_BYTES:
            return False
        address, _, port = target.removeprefix("[::ffff:").replace("]", "").rpartition(":")
        flow = f"match ip dst {address} match ip dport {port} 0xffff "
        flow += f"match ip sport {source.rpartition(':')[2]} 0xffff"
        shorter_than_64_bytes = (
            "match u16 0 0xffc0 at 2"  # Acknowledgements of the other direction.
        )
        script = f"""qdisc add dev eth0 parent 1:1 handle 2: htb
            class add dev eth0 parent 2: classid 2:1 htb rate {bytes_per_s}bps
            qdisc add dev eth0 parent 2:1 bfifo limit 70k
            filter add dev eth0 parent 2: prio 1 protocol ip u32 {shorter_than_64_bytes} flowid 2:0
            filter add dev eth0 parent 2: prio 2 protocol ip u32 {flow} flowid 2:1"""
        tc = ["tc", "-n", self.namespace(host), "-batch", "-"]
        subprocess.run(tc, input=script, text=True, check=True)
        return True
