"""The jobs of the short check, which `make test` runs. EPOCHARRAY_PREFIX is an installed build."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from jobs import short_jobs

pytestmark = pytest.mark.short
TOOLS = ["etcd", "g++", "ip", "nft", "mkfs.ext4", "unshare", "fsfreeze"]
PROBE = """mkfs.ext4 -q image 8M; mkdir disk; mount -o loop image disk; umount disk
    ip link add type veth; ip link add type bridge; nft add table ip probe"""


def obstacle(folder):
    """Why this machine can't pretend to be several hosts, if it can't."""
    if os.geteuid() != 0:
        return "it needs root"
    if missing := [tool for tool in TOOLS if not shutil.which(tool)]:
        return f"it needs {', '.join(missing)}"
    probe = subprocess.run(["unshare", "--mount", "--net", "--time", "sh", "-ec", PROBE],
                           cwd=folder, capture_output=True, text=True)
    return probe.returncode and f"it needs namespaces and loop devices: {probe.stderr.strip()}"


@pytest.mark.parametrize("job", [job.name for job in short_jobs(0)])
def test_the_record_shows_no_breach(job, tmp_path):
    if reason := obstacle(tmp_path):
        pytest.skip(f"the promises were NOT CHECKED from outside under faults, since {reason}")
    subprocess.run([sys.executable, Path(__file__).with_name("run.py"), "--only", job, "--folder",
                    tmp_path, "--prefix", os.environ["EPOCHARRAY_PREFIX"]], check=True)
