"""Hosts that run another build of the program than the others."""
import signal
import subprocess

import pytest
from harness import TEST_PROGRAMS, send
from probed import Committing

USUAL = TEST_PROGRAMS / "commit_probe"


class Linked(Committing):
    """Each host runs what its own link leads to, as if it had its own installation."""

    wrapper = "sh", "-c", 'shift; exec "$(cat "$LINK")" "$@"', "sh"

    def __init__(self, hosts, folder):
        super().__init__(hosts, folder)
        self._folder, self.odd = folder, folder / USUAL.name
        notes = subprocess.check_output(["readelf", "-n", USUAL], text=True)
        build_id = bytes.fromhex(notes.partition("Build ID: ")[2].split()[0])
        self.odd.write_bytes(USUAL.read_bytes().replace(build_id, build_id[::-1]))
        self.odd.chmod(0o700)

    def install(self, host, program):
        (self._folder / f"link-{host}").write_text(str(program))

    def start(self, host, program, among=range(3), options=()):
        self.install(host, program)
        env = {"LINK": str(self._folder / f"link-{host}"), "EPOCHARRAY_MAY_DIFFER": "LINK"}
        self.launch(host, among=among, options=options, failure_timeout_s=2, env=env)


def test_a_job_does_not_start_on_two_builds(make_hosts, folder):
    job = Linked(make_hosts(3), folder)
    for host, program in enumerate([USUAL, USUAL, job.odd]):
        job.start(host, program)
    for launcher in job.launchers.values():
        assert launcher.wait(90) == 1 and "won" not in launcher.stdout
        assert "different builds" in launcher.cause and job.hosts.addresses[2] in launcher.cause
    for host in range(3):
        job.start(host, job.odd)
    job.goes_on()
    job.stop()


@pytest.mark.parametrize("comes", ["as an added host", "with a restarted worker"])
def test_a_running_job_goes_on_without_another_build(make_hosts, folder, comes):
    job = Linked(make_hosts(4), folder)
    is_added = comes == "as an added host"
    listed = range(3 if is_added else 4)
    for host in listed:
        job.start(host, USUAL, among=listed)
    job.goes_on()
    if is_added:
        job.start(3, job.odd, options=("--host", job.hosts.addresses[3]))
    else:
        job.install(3, job.odd)
        send(*job.hosts.pids(3, USUAL.name), signal.SIGKILL)
    refused = job.launchers.pop(3)
    refused.wait_for_output("another build")
    job.goes_on()
    job.stop()
    assert refused.wait(90) == 1 and "another build" in refused.cause
