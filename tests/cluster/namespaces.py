"""Pretend hosts: network namespaces on a bridge of their own, with no route to anywhere else."""
import contextlib
import json
import os
import pathlib
import secrets
import shutil
import signal
import subprocess
from collections.abc import Iterator

from harness import TEST_PROGRAMS, program_of, send, wait_until

ETCD_CLIENT_PORT = 14701


def _has_ended(pid):
    """Whether its last thread has ended, which holds its locks till then."""
    try:
        status = pathlib.Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return "\nState:\tZ" in status and "\nThreads:\t1\n" in status


def _ip(*arguments, script=None):
    subprocess.run(["ip", *arguments], input=script, text=True, check=True, capture_output=True)


def available():
    probe = f"ea-probe-{secrets.token_hex(4)}"
    try:
        _ip("netns", "add", probe)
        _ip("netns", "delete", probe)
    except (OSError, subprocess.CalledProcessError):
        return False
    return True


class Hosts:
    """Hosts 0 to count - 1, each with an address and a folder. `start` is conftest's fixture."""

    def __init__(self, count, folder, start, ipv6=False):
        self._prefix = f"ea-{secrets.token_hex(4)}"
        self._switch = f"{self._prefix}-switch"
        self._folder, self._start = folder, start
        self.addresses = [f"fd42::{host + 1:x}" if ipv6 else f"10.42.{host // 250}.{host % 250 + 1}"
                          for host in range(count)]
        self._subnet = "/64 nodad" if ipv6 else "/16"
        self.descriptors = None  # A limit for each process that is launched from now on.
        self.secret_file = folder / "secret"
        self.secret_file.write_text(secrets.token_hex(32))
        self.secret_file.chmod(0o600)

    def create(self):
        _ip("netns", "add", self._switch)
        switch = ["link add hub type bridge", "link set hub up"]
        for host in range(len(self.addresses)):
            _ip("netns", "add", self.namespace(host))
            switch += [f"link add port{host} type veth peer name eth0 netns {self.namespace(host)}",
                       f"link set port{host} master hub up"]
        _ip("-n", self._switch, "-batch", "-", script="\n".join(switch))
        for host, address in enumerate(self.addresses):
            _ip("-n", self.namespace(host), "-batch", "-",
                script=f"address add {address}{self._subnet} dev eth0\n"
                       "link set eth0 up\nlink set lo up")

    def remove(self):
        for name in self._switch, *map(self.namespace, range(len(self.addresses))):
            subprocess.run(["ip", "netns", "delete", name], capture_output=True)

    def namespace(self, host):
        return f"{self._prefix}-{host}"

    def wrapper(self, host):
        """Put this before a command to run it on that host."""
        return ["ip", "netns", "exec", self.namespace(host)]

    def folder(self, host):
        return self._folder / f"host-{host}"

    def launcher_folder(self, host):
        """Where the launcher on that host keeps its part of the store."""
        return self.folder(host) / self.addresses[host]

    def member_folder(self, host):
        """That of its member of etcd, if it has one."""
        return self.launcher_folder(host) / "etcd"

    def launch(self, host, *arguments, among=None, env=None):
        """`epocharray run` on one host. `among` is its --hosts; the default is all of them."""
        listed = self.addresses if among is None else [self.addresses[other] for other in among]
        limits = ["prlimit", f"--nofile={self.descriptors}"] if self.descriptors else []
        return self._start("run", "--hosts", ",".join(listed), "--dir", self.folder(host),
                           "--secret-file", self.secret_file, *arguments,
                           wrapper=[*limits, *self.wrapper(host)], env=env)

    def drain(self, host):
        return self._start("drain", "--dir", self.folder(host),
                           wrapper=self.wrapper(host), env=None)

    def launch_all(self, *arguments, among=None, env=None):
        """{host: its launcher}"""
        hosts = range(len(self.addresses)) if among is None else among
        return {host: self.launch(host, *arguments, among=among, env=env) for host in hosts}

    def pids(self, host, program=None):
        listing = subprocess.check_output(["ip", "netns", "pids", self.namespace(host)], text=True)
        return [pid for pid in map(int, listing.split()) if not program or program_of(pid) == program]

    def has_launcher(self, host):
        return bool(subprocess.check_output([*self.wrapper(host), "ss", "-Hlt", "sport", "14700"]))

    def signal(self, host, number):
        """To everything on the host: SIGSTOP is a pause."""
        for pid in self.pids(host):
            send(pid, number)

    def crash(self, *hosts):
        """Kills everything on them at once, and returns when nothing is left."""
        killed = set()

        def kill_the_rest():
            pids = [pid for host in hosts for pid in self.pids(host)]
            for pid in pids:
                send(pid, signal.SIGKILL)
            killed.update(pids)
            return not pids and all(map(_has_ended, killed))
        wait_until(kill_the_rest, "the killed processes to end")

    def destroy(self, host):
        """A crash that takes the disk too."""
        self.crash(host)
        shutil.rmtree(self.folder(host))

    def etcdctl(self, host, *arguments):
        """What the member of etcd on that host answers, or None."""
        keys = self.member_folder(host)
        done = subprocess.run(
            [*self.wrapper(host), "etcdctl", "--cacert", keys / "trusted-ca.pem", "--cert",
             keys / "cert.pem", "--key", keys / "key.pem", "--write-out=json", "--endpoints",
             f"https://{self.addresses[host]}:{ETCD_CLIENT_PORT}", *arguments], capture_output=True)
        return json.loads(done.stdout) if done.returncode == 0 else None

    def voters(self, host):
        """The hosts of etcd's voters, as the launcher on that host last heard."""
        binding = json.loads((self.launcher_folder(host) / "ledger.json").read_text())["binding"]
        return {self.addresses.index(member["host"])
                for member in binding["members"] if not member["learner"]}

    def leads_etcd(self, host):
        answer = self.etcdctl(host, "endpoint", "status")
        status = answer and answer[0]["Status"]
        return status and status["header"]["member_id"] == status.get("leader")

    def erase_marks(self, host):
        """As a reboot would: forgets what the launcher keeps in memory about its folder."""
        for mark in pathlib.Path(f"/dev/shm/epocharray-{os.getuid()}").glob("*"):
            with contextlib.suppress(FileNotFoundError):
                if os.fsencode(f"{self.folder(host)}/") in mark.read_bytes():
                    mark.unlink()

    def cut(self, senders, receivers):
        """Loses what `senders` send to `receivers`. Call it both ways for a partition."""
        sources = ", ".join(self.addresses[host] for host in senders)
        for host in receivers:
            self._nft(host, "add table ip cuts\n"
                      "add chain ip cuts input { type filter hook input priority 0; }\n"
                      f"add rule ip cuts input ip saddr {{ {sources} }} drop\n")

    def isolate(self, host):
        others = [other for other in range(len(self.addresses)) if other != host]
        self.cut([host], others)
        self.cut(others, [host])

    def feign_death(self, host):
        """The others' connections to it are reset, but it hears nothing of that."""
        self._nft(host, "add table ip feint\n"
                  "add chain ip feint input { type filter hook input priority 0; }\n"
                  "add rule ip feint input iif eth0 meta l4proto tcp reject with tcp reset\n"
                  "add chain ip feint output { type filter hook output priority 0; }\n"
                  "add rule ip feint output oif eth0 tcp flags & rst == 0 drop\n")

    def block_port(self, host, port):
        """For TCP to and from that host."""
        self._nft(host, "add table ip ports\n"
                  "add chain ip ports input { type filter hook input priority 0; }\n"
                  f"add rule ip ports input tcp dport {port} drop\n"
                  f"add rule ip ports input tcp sport {port} drop\n")

    def lose_packets(self, host, percent):
        """Each way, until `heal`."""
        rule = f"numgen random mod 100 < {percent} drop"
        self._nft(host, "add table inet loss\n"
                  "add chain inet loss input { type filter hook input priority 0; }\n"
                  f"add rule inet loss input iif eth0 {rule}\n"
                  "add chain inet loss output { type filter hook output priority 0; }\n"
                  f"add rule inet loss output oif eth0 {rule}\n")

    def lose_packets_at_switch(self, host, percent):
        """Each way, for good. A sender hears of what its own host drops, but not of these."""
        rule = f"port{host} numgen random mod 100 < {percent} drop"
        chain = f"type filter hook forward priority 0; iifname {rule}; oifname {rule};"
        subprocess.run(["ip", "netns", "exec", self._switch, "nft",
                        f"table bridge loss{host} {{ chain lose {{ {chain} }}; }}"], check=True)

    def ends_of_link(self, host):
        """The namespace and the name of each of its two devices."""
        return [(self._switch, f"port{host}"), (self.namespace(host), "eth0")]

    def limit_link(self, host, mbit_s):
        limit = f"root handle 1: tbf rate {mbit_s}mbit burst 128k latency 100ms".split()
        for namespace, device in self.ends_of_link(host):
            subprocess.run(["tc", "-n", namespace, "qdisc", "replace", "dev", device, *limit],
                           check=True)

    @contextlib.contextmanager
    def narrow_link(self, host, mbit_s):
        self.limit_link(host, mbit_s)
        yield
        for namespace, device in self.ends_of_link(host):
            subprocess.run(["tc", "-n", namespace, "qdisc", "del", "dev", device, "root"],
                           check=True)

    @contextlib.contextmanager
    def round_trip(self, microseconds: int) -> Iterator[None]:
        """Replaces the bridge, for good, by a switch that takes so much longer."""
        ports = [f"port{host}" for host in range(len(self.addresses))]
        subprocess.run(["ip", "-n", self._switch, "link", "delete", "hub"], check=True)
        with subprocess.Popen(["ip", "netns", "exec", self._switch, TEST_PROGRAMS / "slow-switch",
                               str(microseconds // 2), *ports]) as switch:
            try:
                os.setpriority(os.PRIO_PROCESS, switch.pid, -20)  # The hosts crowd the cores.
                yield
            finally:
                switch.kill()

    def heal(self, *receivers):
        for host in receivers or range(len(self.addresses)):
            self._nft(host, "flush ruleset\n")

    def _nft(self, host, script):
        subprocess.run([*self.wrapper(host), "nft", "-f", "-"], input=script, text=True, check=True)


class LoopbackHosts(Hosts):
    """Hosts that are only addresses of the loopback interface. They need neither root nor any
    tool, but their links can't be cut."""

    def __init__(self, count, folder, start):
        super().__init__(count, folder, start)
        subnet = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(250)}"
        self.addresses = [f"{subnet}.{host + 1}" for host in range(count)]

    def create(self):
        pass

    def remove(self):
        pass

    def wrapper(self, host):
        return ["env", f"PRETEND_HOST={self.namespace(host)}"]

    def launch(self, host, *arguments, **options):
        """Every address is this machine's, so a launcher can't find out which one it has."""
        which = () if "--host" in arguments else ("--host", self.addresses[host])
        return super().launch(host, *which, *arguments, **options)

    def pids(self, host, program=None):
        mark, found = self.wrapper(host)[-1].encode(), []
        for process in pathlib.Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if mark in (process / "environ").read_bytes().split(b"\0"):
                    found.append(int(process.name))
        return [pid for pid in found if not program or program_of(pid) == program]
