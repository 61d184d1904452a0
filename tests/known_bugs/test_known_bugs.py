"""The bugs that are still open. Each folder here has a README.md, and a script `run` that exits with
1 while its bug shows, with 0 once it is gone, and with 2 if it could not set its case up.

Some bugs show only now and then, so a script that exits with 0 does not fail the test.
"""
import os
import pathlib
import re
import signal
import subprocess
import tempfile

import pytest

import namespaces
from harness import BUILD, ROOT

BUGS = sorted(path.parent for path in pathlib.Path(__file__).parent.glob("*/README.md"))
LIMIT_S = 480


class Shows(Exception):
    pass


@pytest.fixture(scope="module")
def prefix():
    if BUILD != ROOT / "build" or not namespaces.available():
        pytest.skip("the scripts of the known bugs need root, and the build in build/")
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)  # Some scripts act as another user.
        subprocess.run(["cmake", "--install", BUILD, "--prefix", folder], check=True, stdout=subprocess.DEVNULL)
        yield folder


@pytest.mark.known_bug
@pytest.mark.xfail(raises=Shows, reason="a known bug")
@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_the_bug_is_gone(bug, prefix, folder):
    with open(folder / "log", "w") as log:
        script = subprocess.Popen([bug / "run"], cwd=ROOT, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                  env=os.environ | {"EA_PREFIX": prefix, "PYTHONDONTWRITEBYTECODE": "1"},
                                  start_new_session=True)
    try:
        script.wait(LIMIT_S)
    except subprocess.TimeoutExpired:
        os.killpg(script.pid, signal.SIGINT)  # So that it cleans up.
        script.wait()
    said = (folder / "log").read_text(errors="replace").strip().rpartition("\n")[2]
    if script.returncode == 1:
        raise Shows(said)
    if script.returncode != 0:
        pytest.skip(f"{bug.name} gave no verdict: {said}")


def test_the_known_issues_list_the_open_bugs():
    page = (ROOT / "README.md").read_text()
    listed = re.findall(r"\]\(tests/known_bugs/([\w-]+)\)", page)
    assert sorted(listed) == sorted(bug.name for bug in BUGS)
