"""Systems that forbid or lack what most have: io_uring, locks on files, an algorithm of TLS."""

import errno
import platform
import subprocess
import sys

import h5py
import numpy as np
import pytest

from harness import BUILD, EPOCHARRAY

IO_URING_ENTER = 426
FLOCK = {"x86_64": 73, "aarch64": 32}[platform.machine()]
POINTS = [[0, 0, 0], [1, 0, 0], [5, 0, 0.0]]
FILTER = """
import ctypes, os, struct, sys
LOAD, JUMP_IF_EQUAL, RETURN, ERRNO, ALLOW = 0x20, 0x15, 6, 0x50000, 0x7fff0000
SET_NO_NEW_PRIVS, SET_SECCOMP, MODE_FILTER = 38, 22, 2
call, error = map(int, sys.argv[1:3])
rules = [(LOAD, 0, 0, 0), (JUMP_IF_EQUAL, 0, 1, call), (RETURN, 0, 0, ERRNO | error),
         (RETURN, 0, 0, ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
prctl, zero = ctypes.CDLL(None).prctl, ctypes.c_long(0)
assert prctl(SET_NO_NEW_PRIVS, ctypes.c_long(1), zero, zero, zero) == 0
program = struct.pack("HP", len(rules), ctypes.addressof(code))
assert prctl(SET_SECCOMP, ctypes.c_long(MODE_FILTER), program) == 0
os.execvp(sys.argv[3], sys.argv[3:])
"""


def failing(call, error):
    """The words that run a command in which that system call always fails."""
    return [sys.executable, "-c", FILTER, str(call), str(error)]


def test_a_ring_that_may_be_made_but_not_used(start, folder):
    np.save(folder / "in.npy", POINTS)
    start(
        "knn",
        "in.npy",
        "-k",
        1,
        "-o",
        "out.npy",
        "--workers",
        1,
        "--cache",
        "16MiB",
        wrapper=failing(IO_URING_ENTER, errno.EPERM),
    ).succeeds()
    assert np.load(folder / "out.npy")["ids"].ravel().tolist() == [1, 0, 1]


@pytest.mark.skipif(
    not (BUILD / "python/epocharray").exists(), reason="this build has no Python package"
)
def test_hdf5_is_read_where_files_have_no_locks(folder):
    with h5py.File(folder / "in.h5", "w") as file:
        file["position"] = POINTS
    script = (
        "from epocharray import _science\n"
        "print(_science.read_hdf5('in.h5', '')[2].view('f8').sum())"
    )
    words = [
        *failing(FLOCK, errno.ENOLCK),
        "env",
        f"PYTHONPATH={BUILD / 'python'}",
        sys.executable,
        "-c",
        script,
    ]
    assert float(subprocess.check_output(words, cwd=folder)) == 6


def allowing_only(signatures, folder):
    (folder / "policy.cnf").write_text(
        "openssl_conf = top\n[top]\nssl_conf = tls\n[tls]\nsystem_default = policy\n"
        f"[policy]\nSignatureAlgorithms = {signatures}\n"
    )
    return {"OPENSSL_CONF": str(folder / "policy.cnf")}


def test_a_job_runs_under_a_policy_without_ed25519(make_hosts, folder):
    save = "--cache", "16MiB", "--", EPOCHARRAY, "generate", "uniform", "-n", 100, "--array", "p"
    policy = allowing_only("ECDSA+SHA256:RSA+SHA256", folder)
    for launcher in make_hosts(3).launch_all(*save, env=policy).values():
        launcher.succeeds(90)


def test_a_policy_without_ecdsa_is_named_at_once(make_hosts, folder):
    launcher = make_hosts(1).launch(0, "--", "true", env=allowing_only("RSA+SHA256", folder))
    assert launcher.wait(60) == 2 and "OpenSSL does not allow" in launcher.cause
