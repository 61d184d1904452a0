"""The Python package, and the examples in C, Fortran and C++. EPOCHARRAY_DOCS finds the latter."""
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import PREFIX, SMALL, Command, program, run, send, until

ROOT = Path(os.environ.get("EPOCHARRAY_DOCS", Path(__file__).resolve().parents[3]))


def shell(script):
    paths = dict(PATH=f"{PREFIX}/bin:{Path(sys.executable).parent}:{os.environ['PATH']}",
                 PKG_CONFIG_PATH=f"{PREFIX}/lib/pkgconfig", LD_LIBRARY_PATH=f"{PREFIX}/lib")
    return subprocess.check_output(["bash", "-ec", script], env=os.environ | paths, text=True,
                                   stderr=subprocess.STDOUT, timeout=240)


@pytest.mark.parametrize("page", ["tutorial", "files", "python", "operations", "reference"])
def test_a_page_prints_what_it_shows(page):
    os.symlink(ROOT / "examples", "examples")
    text = (ROOT / f"docs/{page}.md").read_text()
    for kind, body in re.findall(r"```(\w+)\n(.*?)```", text, re.S):
        if kind == "python":
            Path(body.split()[1]).write_text(body)
        elif kind == "sh":
            printed = shell(body)
        elif kind == "text":
            assert all(line in printed for line in body.splitlines()), printed


def test_c_and_fortran():
    shell(f"""flags="$(pkg-config --cflags --libs epocharray) -Wl,-rpath,{PREFIX}/lib"
        cc {ROOT}/examples/installed/squares.c $flags -o squares
        gfortran $(pkg-config --variable=fortran_module epocharray) \
            {ROOT}/examples/installed/heat.f90 $flags -o heat""")
    assert f"is {sum(i * i for i in range(10**6))}" in run(f"run {SMALL} -- ./squares").out
    last = re.search("step 200: .*", run(f"run {SMALL} -- ./heat").out)[0]
    with Command(f"run {SMALL} -- ./heat") as job:
        until(lambda: "step 20:" in job.out)
        send(job.workers()[:1], signal.SIGKILL)
        assert last in job.wait(says="rolling back to the last commit").out


def test_indexing_is_that_of_numpy():
    run(program("""
random = np.random.default_rng(0)
def index(n):
    a, b = random.integers(-n, n, 2)
    return [a, slice(a, b), slice(a, b, 7), slice(a, b, -3), slice(None)][random.integers(5)]
for shape in (30000,), (5000, 3), (7, 9000), (4, 50, 300):
    x, model = job.array(str(shape), shape, "i8"), np.zeros(shape, "i8")
    for turn in range(300):
        key = tuple(map(index, shape)) if turn % 9 else random.random(shape[0]) < 0.3
        assert np.array_equal(x[key], model[key]), key
        x[key] = model[key] = random.integers(99, size=np.shape(model[key]))
    job.sync()
    assert np.array_equal(x[...], model)
""", "--workers 1"))


@pytest.mark.parametrize("body, code, says", [
    ("job.rank == 1 and 1 / 0", 1, "ZeroDivisionError"), ("x[5] = 1", 1, "Overlap"),
    ("job.rank == 1 and job.fail('my cause')", 1, "my cause"),
    ("p.attrs['a'] = job.rank", 1, "different values"), ("job.sync()", 1, "UsageError"),
    ("next(p.share(999))", 1, "skip_remaining_items"),
    ("kept.extend((v, v.__enter__()) for v in map(x.read, x.blocks()))", 1, "CacheExhausted"),
    ("p.gather('g', job.rank, bytes(2**21))", 1, "4 MiB")])
def test_the_last_line_has_the_cause(body, code, says):
    source = f"x, kept = job.array('x', 10**6, 'f8'), []\ndef f(p):\n  {body}\njob.phase('f', f)"
    assert says in run(program(source, SMALL + " --cache 2MiB"), code).err.splitlines()[-1]


@pytest.mark.parametrize("body, right", [
    ("[p.sum('r', 1) for i in p.share(60)]", "60"),
    ("[p.sum('r', 1) for i in p.share(60) if list(p.share(5)) or True]", "60"),
    ("p.max('r', np.uint64(2**63 + 5 if job.rank else 1))", "2**63 + 5"),
    ("p.max('r', np.nan if job.rank == n else 1.0)", "results[1]")])
def test_a_reduction_is_right_or_refused(body, right):
    with Command(program(f"results = [job.phase('f', lambda p: {body})['r'] for n in (0, 2)]\n"
                         f"assert str(results[0]) == str({right}), results")) as job:
        assert job.process.wait(150) == 0 or re.search("(Usage|Overflow|Value|Type)Error", job.err)


def test_a_child_that_was_forked_in_a_phase_can_exit():
    run(program("""
def f(phase):
    if (child := os.fork()) == 0:
        __import__("signal").alarm(20)
        sys.exit(0)
    assert os.waitpid(child, 0)[1] != 14, "it hung"
job.phase("f", f)"""))


def test_ctrl_c_is_prompt_and_the_store_opens_again():
    run(f"generate plummer -n 500000 -o in.npy {SMALL}")
    source = """import epocharray as ea, signal, time
signal.signal(signal.SIGINT, signal.default_int_handler)
job = ea.join(); x = job.array("x", 9, "i8"); job.phase("f", lambda p: x.__setitem__(0, 7))
try: print(flush=True); ea.nbody(job, "in.npy", steps=999, dt=0.01, softening=0.01)
except KeyboardInterrupt: print(time.time(), ea.join()["x"][0])"""
    with subprocess.Popen(["timeout", "-s9", "90", sys.executable, "-c", source], text=True,
                          stdout=subprocess.PIPE) as python:
        python.stdout.readline(), time.sleep(2)
        sent = time.time()
        python.send_signal(signal.SIGINT)
        heard, kept = python.stdout.read().split()
    assert float(heard) - sent < 1 and kept == "7"  # Ten times the promise, for a busy host.
