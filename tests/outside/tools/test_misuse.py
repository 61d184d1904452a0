"""Runs the cases of misuse.cc, on a whole block and on a part of one."""
import re
import subprocess
from pathlib import Path

import pytest

from harness import PREFIX, run

SOURCE = Path(__file__).with_name("misuse.cc")


@pytest.fixture(scope="session")
def misuse(tmp_path_factory):
    built = tmp_path_factory.mktemp("misuse") / "misuse"
    library = next(PREFIX.rglob("libepocharray.so")).parent
    subprocess.run(f"g++ -std=c++20 $CXXFLAGS {SOURCE} -I{PREFIX}/include -L{library} "
                   f"-Wl,-rpath,{library} -lepocharray -o {built}", shell=True, check=True)
    return built


@pytest.mark.parametrize("records", [pytest.param(8192, marks=pytest.mark.short), 100])
@pytest.mark.parametrize("case", re.findall(r'^    \{"(\w+)",', SOURCE.read_text(), re.M))
def test_an_awkward_use_of_checkouts(misuse, case, records):
    run(f"run --workers 3 --cache 2MiB -- {misuse} {case} {records}")
