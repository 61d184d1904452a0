"""With default settings, another user can't change what a job trusts, or read what it sends."""
import os
import socket
import subprocess
import sys

import numpy as np
import pytest

from harness import BUILD, wait_until
from test_folders import GENERATE, OTHER_USER, SHAPE, needs_root

TRUST = {"EPOCHARRAY_TRUST_CHECKPOINTS": "1"}
USES = {"--checkpoint": (*GENERATE, *SHAPE, "--dir", "new", "--checkpoint", "saved", "--resume"),
        "--from": (*GENERATE[:-1], "more", *SHAPE, "--dir", "new", "--from", "saved"),
        "the command": ("checkpoint", "--dir", "store", "saved")}


@pytest.fixture
def saved(start, folder):
    start(*GENERATE, *SHAPE, "--dir", "store", "--checkpoint", "saved").succeeds()
    return folder / "saved"


def follow_advice(job, folder):
    subprocess.run(job.cause.rpartition("or run: ")[2], shell=True, check=True, cwd=folder)


@needs_root
@pytest.mark.parametrize("use", USES)
def test_checkpoints_of_another_user_are_taken_only_on_trust(start, saved, use):
    os.chown(saved, OTHER_USER, OTHER_USER)
    job = start(*USES[use])
    assert job.wait(60) == 2 and "saved belongs to another user" in job.cause
    assert "EPOCHARRAY_TRUST_CHECKPOINTS=1" in job.cause and "TRUST_PARENTS" not in job.cause
    assert start(*USES[use], env=dict.fromkeys(TRUST, "0")).wait(60) == 2
    start(*USES[use], env=TRUST).succeeds()


@pytest.mark.parametrize("what", ["folder", "files"])
def test_checkpoints_that_others_can_write_are_refused(start, folder, saved, what):
    saved.chmod(0o777 if what == "folder" else 0o755)
    for file in saved.iterdir() if what == "files" else ():
        file.chmod(0o666)
    job = start(*USES["--from"])
    assert job.wait(60) == 2 and "open to writes by other users" in job.cause
    follow_advice(job, folder)
    start(*USES["--from"]).succeeds()


@pytest.mark.parametrize("store", ["project", "project/store"])
def test_a_folder_that_an_acl_opens_is_refused(start, folder, store):
    (folder / "project").mkdir()
    (folder / "project/notes").touch()
    if subprocess.run(["setfacl", "-m", f"u:{OTHER_USER}:rwx", folder / "project"]).returncode:
        pytest.skip("this file system has no ACLs")
    job = start("run", "--dir", store, "--", "true")
    assert job.wait(60) == 2 and "project is open to writes by other users" in job.cause
    follow_advice(job, folder)
    start("run", "--dir", store, "--", "true").succeeds()


def test_what_a_job_makes_for_itself_is_private_under_any_umask(start, folder):
    for name in "store", "saved":
        (folder / name).mkdir(0o755)
        (folder / name / "notes").touch(0o600)
    job = start("run", *SHAPE, "--dir", "store", "--checkpoint", "saved", "--run", "first", "--",
                "sh", "-c", '"$@" && echo waiting && until [ -e go ]; do sleep 0.1; done', "sh",
                BUILD / "bin/epocharray", *GENERATE,
                wrapper=["sh", "-c", 'umask 0 && exec "$@"', "sh"])

    def open_ones():
        find = "find store saved -ignore_readdir_race -mindepth 1 -maxdepth 1 -perm /077 ! -type l"
        return subprocess.check_output(find.split(), cwd=folder, text=True).split()

    job.wait_for_output("waiting", 2)
    assert (folder / "store/launcher.requests").is_dir() and not open_ones()
    (folder / "go").touch()
    job.succeeds()
    assert len(os.listdir(folder / "saved")) > 2 and not open_ones()


LISTENER = f"""
import socket
tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, {socket.htons(3)})
tap.bind(("eth0", 0))
with open("packets", "wb", buffering=0) as packets:
    while True:
        packets.write(tap.recv(1 << 17))
"""


@pytest.mark.parametrize("options", [(), ("--no-tls",)])
def test_blocks_cross_the_network_in_the_clear_only_if_it_is_trusted(make_hosts, folder, options):
    private = os.urandom(2 << 20)
    np.save(folder / "private.npy", np.frombuffer(private, "u8"))
    hosts = make_hosts(2)
    if hosts.wrapper(0)[0] != "ip":
        pytest.skip("it needs network namespaces")
    listener = subprocess.Popen([*hosts.wrapper(0), sys.executable, "-c", LISTENER], cwd=folder)
    try:
        wait_until((folder / "packets").exists, "the listener")
        program = BUILD / "bin/epocharray", "import", "private.npy", "values"
        for launcher in hosts.launch_all(*options, "--", *program).values():
            launcher.succeeds()
    finally:
        listener.kill()
        listener.wait()
    packets = (folder / "packets").read_bytes()
    assert len(packets) > 64 << 10
    samples = (private[at:at + 32] for at in range(0, len(private), 8192))
    assert any(sample in packets for sample in samples) == bool(options)
