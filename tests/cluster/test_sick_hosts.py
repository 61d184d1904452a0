"""A host that answers, but far more slowly than the others."""
import json
import shutil
import sys

import pytest

from harness import BUILD, wait_until

PROGRAM = """
import os, sys
import epocharray as ea, numpy as np
job = ea.join()
values = job.array("values", 2_000_000, "u8")
random = np.random.default_rng()

def rewrite(phase):
    for rows in phase.share(values):
        values[rows] = random.integers(0, 2**63, rows.stop - rows.start, dtype="u8")
    phase.max("stop", int(os.path.exists(sys.argv[1])))

job.loop("steps", [0], lambda state: not state[0],
         lambda _: [int(job.phase("rewrite", rewrite)["stop"])])
"""


@pytest.mark.skipif(not shutil.which("tc"), reason="needs tc")
def test_a_root_and_etcd_leader_is_out_while_its_link_is_narrow(make_hosts, start, folder):
    hosts = make_hosts(3)
    sick = hosts.addresses[0]
    launchers = hosts.launch_all("--cache", "16MiB", "--threads", 1, "--workers-per-host", 1,
                                 "--", sys.executable, "-c", PROGRAM, folder / "stop",
                                 env={"PYTHONPATH": str(BUILD / "python")})

    def status():
        path = hosts.launcher_folder(1) / "status.json"
        return json.loads(path.read_text()) if path.exists() else {"epoch": 0}

    def shows(state, machines):
        now = status()
        return now["machines"] == machines and [(sick, "link", state)] == [
            (each["machine"], each["part"], each["state"]) for each in now["sick_machines"]]

    wait_until(lambda: status()["epoch"] > 2, "the first commits")
    with hosts.narrow_link(0, 2):
        wait_until(lambda: [(sick, "link")] == [
            (each["machine"], each["part"]) for each in status()["awaited"][:1]], "the wait")
        wait_until(lambda: shows("out", 2), "the host to be taken out")
        wait_until(lambda: hosts.leads_etcd(1) or hosts.leads_etcd(2), "another leader")
        assert f"{sick}: its link" in start("status", "--dir", hosts.folder(1)).succeeds().stdout
    wait_until(lambda: shows("recovered", 3), "the host to return")
    (folder / "stop").touch()
    for launcher in launchers.values():
        launcher.succeeds()
    assert f"machine {sick} is sick: its link" in launchers[1].stderr
    start("report", "--dir", hosts.folder(1), "-o", "report.html").succeeds()
    sick_table, _, waits = (folder / "report.html").read_text().partition("What the job waited for")
    assert f"<td>{sick}</td><td>link</td>" in sick_table
    assert f"<td>{sick}</td><td>link</td>" in waits
