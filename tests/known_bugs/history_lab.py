"""rig.py's hosts, with racks, reboots, cuts and an operator's commands."""

import json
import subprocess
import time
import uuid

import rig
from rig import EPOCHARRAY, Fault, last_line, sh


class Racks(rig.Cluster):
    """One host for each letter of `racks`, which names its rack. A dot is a host without one."""

    def __init__(self, racks):
        super().__init__(len(racks))
        for host, rack in zip(self.hosts, racks):
            host.rack = rack

    def start(self, options, program):
        self.options, self.program = options, [str(word) for word in program]
        for host in self.hosts:
            self.launch(host)

    def launch(self, host, *options):
        host.start(
            [
                EPOCHARRAY,
                "run",
                "--run",
                "steps",
                "--hosts",
                ",".join(each.address for each in self.hosts),
                "--host",
                host.address,
                *["--rack", host.rack] * (host.rack != "."),
                "--dir",
                host.disk / "store",
                "--secret-file",
                "secret",
                "--progress",
                "none",
                *self.options,
                *options,
                "--",
                *self.program,
            ]
        )


def command(host, *words, timeout=60):
    return subprocess.run(
        ["ip", "netns", "exec", host.name, EPOCHARRAY, *words, "--dir", host.disk / "store"],
        capture_output=True,
        text=True,
        timeout=timeout,
    )


def status(host):
    return json.loads(command(host, "status", "--json").stdout)


def voters(host):
    """The addresses of the ledger's voters, as far as this host knows. The cases only use that to aim a fault."""  # noqa: E501
    members = json.loads((host.disk / "store" / host.address / "ledger.json").read_text())[
        "binding"
    ]["members"]
    return {member["host"] for member in members if not member["learner"]}


def boot(host):
    """Switches a host on again. It has its disk, but neither its memory nor its boot id."""
    name = host.name
    sh(f"""set -e; rm -rf {host.shm}/*; echo {uuid.uuid4()} > {host.shm}/boot
        ip link add name {name} master switch up type veth peer name eth0 netns {name}
        ip -n {name} address add {host.address}/24 dev eth0; ip -n {name} link set eth0 up""")
    host.is_on = True


def firewall(host, incoming="", outgoing=""):
    sh(
        f"ip netns exec {host.name} nft -f -",
        f"""flush ruleset
        table inet fault {{
            chain input {{ type filter hook input priority 0; iif lo accept; {incoming}
            }}
            chain output {{ type filter hook output priority 0; oif lo accept; {outgoing}
            }}
        }}\n""",
    )


def wait_for(what, condition, limit_s=40):
    end = time.monotonic() + limit_s
    while not condition():
        if time.monotonic() > end:
            raise RuntimeError(f"waited in vain for {what}, before the fault")
        time.sleep(0.01)


def must_go_on(job, after, limit_s=120):
    """The job has to commit again with nobody's help, and to end with the right answer."""
    began = time.monotonic()
    if not job.await_more(5, limit_s):
        waited = f"{after}, the job stood still for {time.monotonic() - began:.0f} s"
        for host in job.ended():
            raise Fault(
                f"{waited}, and {host.name} exited with {host.launcher.returncode}: {last_line(host.text())}"  # noqa: E501
            )
        raise Fault(f"{waited}: {last_line(job.well[0].text())}")
    seconds = time.monotonic() - began
    if wrong := job.finish(60):
        raise Fault(f"{after}, {wrong}")
    return f"{after}, the job went on within {seconds:.0f} s, and its answer is exact"
