import pathlib
import shutil
import tempfile

import pytest

import namespaces
import programs
from harness import Command


@pytest.fixture
def folder():
    """Unlike tmp_path it is removed at once, since stores are large."""
    path = pathlib.Path(tempfile.mkdtemp(prefix="epocharray-test-"))
    yield path
    shutil.rmtree(path)


@pytest.fixture
def start(folder):
    """start("run", ...) gives a Command. None outlives the test, or hides a sanitizer's report."""
    commands = []

    def start_command(*arguments, **options):
        commands.append(Command(folder / f"command-{len(commands)}", arguments, **options))
        return commands[-1]

    yield start_command
    for command in commands:
        command.kill()
    for command in commands:  # pytest shows this only for a test that failed.
        print("$", *command.process.args, f"\n{command.stdout[-3000:]}{command.stderr[-6000:]}")
    for command in commands:
        assert "Sanitizer" not in command.stderr and "runtime error:" not in command.stderr


@pytest.fixture
def make_hosts(folder, start):
    """make_hosts(5) gives namespaces.Hosts."""
    if not namespaces.available():
        pytest.skip("network namespaces need root and iproute2")
    made = []

    def make(count, **options):
        made.append(namespaces.Hosts(count, folder, start, **options))
        made[-1].create()
        return made[-1]

    yield make
    for hosts in made:
        hosts.remove()


@pytest.fixture
def make_store(folder, start):
    """make_store(workers=8) gives a programs.Store."""
    return lambda name="store", **shape: programs.Store(start, folder / name, **shape)
