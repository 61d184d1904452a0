"""A resume, or a worker's restart, notices other code, large files, folders and variables."""
import os
import re
import shutil
import signal
import subprocess
import sys
import zipfile

import pytest

import test_same_inputs
from harness import wait_until
from test_same_inputs import (ENV, OPTIONS, PROGRAM, abandoning, advice_of, finish, stop,
                              wait_for_holders)

run, write = test_same_inputs.run, test_same_inputs.write

HUGE = 300_000_000
# All paths with `/shared` in them seem to be on NFS.
PRETENDS_NFS = """
#include <string.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>
int statfs(const char* path, struct statfs* system) {
  int result = syscall(SYS_statfs, path, system);
  if (strstr(path, "shared")) system->f_type = 0x6969;
  return result;
}
"""


def compile_c(source, output, *options):
    subprocess.run(["cc", "-fPIC", "-o", output, "-xc", "-", "-xnone", *options], input=source,
                   text=True, check=True)


def write_byte(path, value, size=HUGE):
    """The file keeps its size and its time."""
    with open(path, "r+b" if path.exists() else "wb") as file:
        file.truncate(size)
        file.seek(5_000_000)
        file.write(bytes([value]))
    os.utime(path, (1, 1))


def bytes_read_by(job):
    with open(f"/proc/{job.process.pid}/io") as counters:
        return int(re.search(r"rchar: (\d+)", counters.read())[1])


@pytest.fixture
def on_nfs(folder):
    compile_c(PRETENDS_NFS, folder / "nfs.so", "-shared")
    return {"LD_PRELOAD": str(folder / "nfs.so")}


# ---- Large files

def test_a_huge_local_input_goes_by_all_its_bytes_and_is_read_once(run, folder):
    write_byte(table := folder / "table", 1)
    stop(run(*PROGRAM, "table"))
    job = run("--resume", *PROGRAM, "table")
    job.wait_for_output("holding")
    assert bytes_read_by(job) < HUGE
    stop(job)
    write_byte(table, 100)
    assert advice_of(run("--resume", *PROGRAM, "table"))[1] == "table"
    write_byte(table, 1)
    os.utime(table)
    finish(folder, run("--resume", *PROGRAM, "table"))


def test_a_huge_input_on_a_network_is_never_read_and_must_keep_its_stamp(run, folder, on_nfs):
    write_byte(folder / "shared", 1, size=3 << 40)
    write_byte(folder / "shared-small", 1, size=6_000_000)
    words = *PROGRAM, "shared", "shared-small"
    stop(run(*words, **on_nfs))
    os.utime(folder / "shared-small")
    stop(run("--resume", *words, **on_nfs))
    write_byte(folder / "shared", 100, size=3 << 40)
    advice = advice_of(run("--resume", *words, **on_nfs))
    assert advice[1] == "shared"
    finish(folder, run("--resume", *advice, *words, **on_nfs))


@pytest.mark.parametrize(("name", "value"), [("table", 1), ("table", 100), ("shared", 100)])
def test_a_restart_compares_a_huge_input(run, folder, on_nfs, name, value):
    write_byte(folder / name, 1)
    job = run(*PROGRAM, name, workers=3, **on_nfs)
    wait_for_holders(job, 3)
    write_byte(folder / name, value)
    job.signal_machine("machine-2", signal.SIGKILL)
    if value == 1:
        wait_for_holders(job, 4)
    else:
        job.wait_for_output("has changed after the job began", timeout_s=30)
    finish(folder, job)


# ---- Code

LOADS = {
    "module": ("model.py", "from model import STEP"),
    "in a phase": ("model.py", "job.phase('use', lambda phase: __import__('model'))\n"
                               "each_turn = lambda: __import__('model')"),
    "installed": ("site-packages/model.py", "sys.path.append('site-packages'); import model"),
    "by path": ("other/model.py", "import runpy; runpy.run_path('other/model.py')"),
    "zipped": ("all.zip", "sys.path.append('all.zip'); from model import STEP"),
    "library": ("model.so", "STEP = ctypes.CDLL('./model.so').step()"),
    "unloaded": ("model.so", "import _ctypes; model = ctypes.CDLL('./model.so'); os.chdir('..')\n"
                             "_ctypes.dlclose(model._handle); os.chdir(sys.path[0])"),
    "no build id": ("model.so", "STEP = ctypes.CDLL('./model.so').step()"),
}


def install(folder, way, version):
    path = folder / LOADS[way][0]
    path.parent.mkdir(exist_ok=True)
    if path.suffix == ".so":
        compile_c(f"int step() {{ return 1; }} int version = {version};", path, "-shared",
                  "-Wl,--build-id=" + ("none" if way == "no build id" else "sha1"))
    elif path.suffix == ".zip":
        with zipfile.ZipFile(path, "w") as archive:
            archive.writestr(zipfile.ZipInfo("model.py"), f"STEP = 1  # {version}")
    else:
        path.write_text(f"STEP = 1  # {version}")
    os.utime(path, (1, 1))


@pytest.mark.parametrize("way", LOADS)
def test_a_resume_compares_code_that_is_loaded_after_the_join(run, write, folder, way):
    write(after=LOADS[way][1])
    install(folder, way, 1)
    stop(run(*PROGRAM))
    install(folder, way, 2)
    (folder / "hold").unlink()
    advice = advice_of(run("--resume", *PROGRAM))
    assert advice[1] == str(folder / LOADS[way][0])
    finish(folder, run("--resume", *advice, *PROGRAM))


def test_a_resume_compares_a_library_that_is_patched_under_its_build_id(run, write, folder):
    write(after=LOADS["library"][1])
    install(folder, "library", 0x41414141)
    stop(run(*PROGRAM))
    subprocess.run(["strip", library := folder / "model.so"], check=True)
    stop(run("--resume", *PROGRAM))
    library.write_bytes(library.read_bytes().replace(b"AAAA", b"BBBB"))
    (folder / "hold").unlink()
    assert advice_of(run("--resume", *PROGRAM))[1] == str(library)


@pytest.mark.parametrize("runs", [
    "import runpy; model = runpy.run_path('model.py')",
    "import runpy; runpy.run_path('model.py')",
    "import sys, model; del model, sys.modules['model']",
    "from importlib.util import *; spec = spec_from_file_location('m', 'model.py')\n"
    "spec.loader.exec_module(model := module_from_spec(spec)); del spec"])
def test_a_resume_compares_a_file_that_is_run_before_the_import(run, folder, runs):
    (folder / "adds.py").write_text(runs + (folder / "adds.py").read_text())
    install(folder, "module", 1)
    stop(run(*PROGRAM))
    install(folder, "module", 2)
    (folder / "hold").unlink()
    assert advice_of(run("--resume", *PROGRAM))[1] == str(folder / "model.py")


def test_a_library_is_the_same_code_whether_or_not_it_is_unloaded(run, write, folder):
    write(before="import _ctypes; model = ctypes.CDLL('./model.so')\n"
                 "if os.path.exists('hold'): _ctypes.dlclose(model._handle)")
    install(folder, "library", 1)
    words = "--", sys.executable, "-X", "dev", "adds.py"
    stop(run(*words))
    install(folder, "library", 2)
    (folder / "hold").unlink()
    assert advice_of(run("--resume", *words))[1] == str(folder / "model.so")
    install(folder, "library", 1)
    finish(folder, run("--resume", *words))


@pytest.mark.parametrize("unwatched", [(True, True), (True, False), (False, True)])
def test_a_resume_is_refused_if_a_wrapper_has_dropped_the_hook(run, folder, unwatched):
    (folder / "wrapper").write_text(
        f"if [ -e unwatched ]; then unset LD_PRELOAD; fi; exec {sys.executable} adds.py")
    words = "--", "sh", "wrapper"
    if unwatched[0]:
        (folder / "unwatched").touch()
    job = run(*words, workers=3)
    wait_for_holders(job, 3)
    job.signal_machine("machine-2", signal.SIGKILL)
    wait_for_holders(job, 4)
    stop(job)
    (folder / "unwatched").unlink(missing_ok=True)
    if unwatched[1]:
        (folder / "unwatched").touch()
    advice = advice_of(run("--resume", *words, workers=3))
    assert advice[1] == "unloaded-code"
    finish(folder, run("--resume", *advice, *words, workers=3))


def test_a_worker_whose_wrapper_drops_the_hook_rejoins_its_job(run, folder):
    (folder / "wrapper").write_text(
        f"if [ -e unwatched ]; then unset LD_PRELOAD; fi; exec {sys.executable} adds.py")
    job = run("--", "sh", "wrapper", workers=3)
    wait_for_holders(job, 3)
    (folder / "unwatched").touch()
    job.signal_machine("machine-2", signal.SIGKILL)
    wait_for_holders(job, 4)
    finish(folder, job)


@pytest.mark.parametrize("store", ["store", "new"])
def test_resume_changed_takes_new_code_and_holds_the_run_to_that(run, write, folder, store):
    words = "--run", "r", "--checkpoint", "saved", *PROGRAM
    write(after=LOADS["library"][1])
    install(folder, "library", 1)
    stop(run(*words, workers=2))
    install(folder, "library", 2)
    job = run("--resume-changed", *words, store=store, workers=2)
    job.wait_for_output("holding", times=6)
    job.signal_machine("machine-1", signal.SIGKILL)
    wait_for_holders(job, 3)
    stop(job)
    install(folder, "library", 1)
    assert advice_of(run(*words, store=store, workers=2))[1].endswith("model.so")
    install(folder, "library", 2)
    finish(folder, run(*words, store=store, workers=2))


def test_a_resume_compares_a_program_behind_a_wrapper_and_what_it_links(run, write, folder):
    """The program is a Python of our own, which finds its library through a link."""
    def build(program, library):
        (folder / f"v{library}").mkdir(exist_ok=True)
        compile_c(f"int version = {library};", folder / f"v{library}/libmodel.so", "-shared")
        compile_c(f"extern int version, Py_BytesMain(int, char**); int own = {program};"
                  "int main(int n, char** words) { return version ? Py_BytesMain(n, words) : 1; }",
                  folder / "simulate", f"-L{folder}/v{library}", "-lmodel",
                  "-l:libpython{}.{}.so.1.0".format(*sys.version_info))
        (folder / "wrapper").write_text("LD_LIBRARY_PATH=$(realpath current) ./simulate adds.py")
        subprocess.run(["ln", "-sfn", f"v{library}", folder / "current"], check=True)

    words = "--", "sh", "wrapper"
    build(1, 1)
    stop(run(*words))
    (folder / "hold").unlink()
    build(2, 1)
    assert advice_of(run("--resume", *words))[1].endswith("/simulate")
    build(1, 2)
    assert advice_of(run("--resume", *words))[1].endswith("/v2/libmodel.so")
    finish(folder, run("--resume-changed", *words))


def test_two_libraries_of_one_name_are_told_apart_by_their_paths(run, write, folder):
    for version in 1, 2:
        (folder / str(version)).mkdir()
        compile_c(f"int version = {version};", folder / f"{version}/libmodel.so", "-shared",
                  "-Wl,-soname,libmodel.so")
    write(after="job.phase('first', lambda phase: ctypes.CDLL('1/libmodel.so'))\n"
                "each_turn = lambda: ctypes.CDLL('2/libmodel.so')")
    job = run(*PROGRAM)
    job.wait_for_output("holding", times=2)
    stop(job)
    finish(folder, run("--resume", *PROGRAM))


def test_workers_that_load_two_versions_commit_nothing(run, write, folder):
    for worker in range(2):
        (folder / f"v{worker}").mkdir()
        (folder / f"v{worker}/model.py").write_text(f"STEP = 1  # {worker}")
    write(after="sys.path.append('v' + os.environ['EPOCHARRAY_WORKER']); from model import STEP")
    (folder / "hold").unlink()
    advice = advice_of(run(*PROGRAM, workers=2))
    assert advice[1] == "model"
    finish(folder, run("--resume", *advice, *PROGRAM, workers=2))


# ---- Folders

WRITES = """
def each_turn():
    with open(f"data/snapshot-{time.time_ns()}", "w") as file, open("data/turns", "a") as log:
        print("rows", file=file), print("a turn", file=log)
"""


@pytest.fixture
def data(folder):
    (folder / "data/deep").mkdir(parents=True)
    for name in "part", "deep/part", "log":
        (folder / "data" / name).write_text("1")
        os.utime(folder / "data" / name, (1, 1))
    return folder / "data"


def crash(job):
    job.wait_for_output("holding", times=3)
    job.kill()
    job.wait(60)


@pytest.mark.parametrize("change",
                         ["new", "deep/new", "part", "deep/part", "epocharray-1.npy", None])
def test_a_resume_after_a_crash_compares_a_folder(run, folder, data, change):
    crash(run(*PROGRAM, "data"))
    if change:
        (data / change).write_text("2")
        os.utime(data / change, (1, 1))
    else:
        shutil.rmtree(data)
    advice = advice_of(run("--resume", *PROGRAM, "data"))
    assert advice[1] == "data"
    finish(folder, run("--resume", *advice, *PROGRAM, "data"))


@pytest.mark.parametrize("store", ["store", "new"])
def test_only_the_runs_own_files_may_be_new_in_a_folder(run, write, folder, data, store):
    """The checkpoint is older than the second job's files, and the crash comes amid a phase."""
    words = "--run", "r", "--checkpoint", "saved", *PROGRAM, "data"
    write(WRITES + "    while os.path.exists('pause'): print('holding'); time.sleep(0.1)")
    stop(run(*words))
    (folder / "pause").touch()
    crash(run(*words))
    (folder / "pause").unlink()
    if store == "new":
        words = *abandoning(run(*words, store=store)), *words
    (data / "foreign").touch()
    assert advice_of(run(*words, store=store))[1] == "data"
    (data / "foreign").unlink()
    min(data.glob("snapshot-*")).unlink()
    shutil.copytree(data.rename(folder / "old"), data, copy_function=shutil.copyfile)
    finish(folder, run(*words, store=store))


@pytest.mark.parametrize("change", ["touch new", "echo 2 > deep/part", "rm part"])
def test_a_strangers_change_under_a_running_job_is_not_the_runs(run, write, folder, data, change):
    """The program's calls that name the inputs change none of them."""
    write(WRITES + "os.makedirs('data/deep', exist_ok=True)\n"
          "for name in 'part', 'deep/part': os.open(f'data/{name}', os.O_RDWR | os.O_CREAT)")
    job = run(*PROGRAM, "data", workers=3)
    wait_for_holders(job, 3)
    job.signal_machine("machine-2", signal.SIGKILL)
    wait_for_holders(job, 4)
    subprocess.run(change, shell=True, cwd=data, check=True)
    job.signal_machine("machine-2", signal.SIGKILL)
    job.wait_for_output("has changed after the job began")
    stop(job)
    advice = advice_of(run("--resume", *PROGRAM, "data", workers=3))
    assert advice[1] == "data"
    finish(folder, run("--resume", *advice, *PROGRAM, "data", workers=3))


@pytest.mark.parametrize("call, entry", [
    ("os.rename('data/none', 'data/part')", "part"), ("os.rmdir('data/part')", "part"),
    ("os.system('touch spare; mv -n spare data/part')", "part"),
    ("os.rename(tempfile.mkdtemp(dir='.'), 'data/deep')", "deep/part")])
def test_a_call_that_fails_makes_no_input_the_runs(run, write, folder, data, call, entry):
    write(f"import contextlib, tempfile\nwith contextlib.suppress(OSError): {call}")
    crash(run(*PROGRAM, "data"))
    (data / entry).write_text("2")
    (folder / "hold").unlink()
    assert advice_of(run("--resume", *PROGRAM, "data"))[1] == "data"


@pytest.mark.parametrize("call", [
    "open('data/part', 'a+')", "os.system('touch data/part')", "os.open('data/part', os.O_WRONLY)",
    "os.truncate('data/part', 1)"])
def test_an_input_that_the_run_opens_to_write_is_still_compared(run, write, folder, data, call):
    write(call)
    crash(job := run(*PROGRAM, "data"))
    assert ("the program appends to part" in job.stderr) == ("a+" in call)
    stop(run("--resume", *PROGRAM, "data"))
    (data / "part").write_text("2")
    (folder / "hold").unlink()
    assert advice_of(run("--resume", *PROGRAM, "data"))[1] == "data"


def test_a_folder_of_checkpoints_that_hangs_holds_up_no_output(run, write, folder, data):
    write(WRITES)
    job = run("--checkpoint", "saved", *PROGRAM, "data")
    job.wait_for_output("holding", times=3)
    (log,) = folder.glob("saved/folders-of-runs/*/own-*")
    os.mkfifo(folder / "pipe")
    os.replace(folder / "pipe", log)
    job.wait_for_output("holding", times=job.stdout.count("holding") + 5)
    with open(log, "r+b", buffering=0):  # The launcher's call goes on.
        log.unlink()
        finish(folder, job)


CHILDREN_WRITE = """
cd data && mkdir -p deep/made/below && echo 1 > deep/made/below/rows && echo more >> ../link &&
echo 1 > ../draft && mv ../draft moved && ln -s part symbolic && ln moved deep/hard &&
mkfifo "$PWD/pipe" && rm deep/part && truncate -s 0 part && sed -i s/1/2/ log && cp log copy
"""


def test_what_the_programs_children_write_is_the_runs(run, write, folder, data):
    (folder / "link").symlink_to("data/log")
    write(f"os.path.exists('data/copy') or os.system({CHILDREN_WRITE!r})")
    crash(run(*PROGRAM, "data"))
    assert (data / "copy").exists()
    finish(folder, run("--resume", *PROGRAM, "data"))


@pytest.mark.parametrize("options", [(), ("--checkpoint", "saved")])
def test_a_restart_tells_hosts_files_from_a_strangers(make_hosts, write, folder, data, options):
    def kill_a_worker():
        os.kill(int(re.findall(r"holding (\d+)", jobs[2].stdout)[-1]), signal.SIGKILL)

    write(WRITES)
    jobs = make_hosts(3).launch_all(*OPTIONS, *options, *PROGRAM, "data", env=ENV)
    jobs[2].wait_for_output("holding", times=3)
    kill_a_worker()
    wait_for_holders(jobs[2], 2)
    (data / "foreign").touch()
    kill_a_worker()
    jobs[2].wait_for_output("data/foreign has changed after the job began")
    finish(folder, jobs[0], jobs[1])


def test_an_added_host_is_held_to_a_shared_folder(make_hosts, write, folder, data):
    """The run adds files all the time, and has emptied one that was there."""
    def add(*options):
        return hosts.launch(2, "--host", hosts.addresses[2], *options, *words,
                            among=[0, 1], env=ENV)

    write(WRITES + "open('data/log', 'w').write(str(os.getpid()))")
    words = *OPTIONS, *PROGRAM, "data"
    hosts = make_hosts(3)
    jobs = hosts.launch_all(*words, among=[0, 1], env=ENV)
    jobs[0].wait_for_output("holding", times=3)
    (data / "deep/new").touch()
    assert advice_of(refused := add())[1] == "data" and "holding" not in refused.stdout
    (data / "deep/new").unlink()
    (added := add()).wait_for_output("holding")
    finish(folder, *jobs.values(), added)


@pytest.mark.parametrize("change, is_stopped", [("echo 2 > deep/part", False), ("rm -r *", True)])
def test_a_wiped_host_is_held_to_its_copy(make_hosts, write, folder, data, change, is_stopped):
    def launch(host):
        return hosts.launch(host, *OPTIONS, "--run", "r", *PROGRAM, "data", env=ENV)

    def give_copy(host):
        shutil.copytree(data, folder / f"home-{host}/data", dirs_exist_ok=True)
        shutil.copy(folder / "adds.py", folder / f"home-{host}")

    write("os.chdir('..')")
    hosts = make_hosts(3)
    enter = hosts.wrapper
    hosts.wrapper = lambda host: [*enter(host), "env", "-C", folder / f"home-{host}"]
    for host in range(3):
        give_copy(host)
    jobs = [launch(host) for host in range(3)]
    jobs[2].wait_for_output("holding", times=3)
    hosts.destroy(2)
    subprocess.run(change, shell=True, cwd=folder / "home-2/data", check=True)
    if is_stopped:
        hosts.crash(0, 1)
        jobs = [launch(0), launch(1)]
    assert advice_of(refused := launch(2))[1] == "data" and "holding" not in refused.stdout
    give_copy(2)
    (back := launch(2)).wait_for_output("holding")
    finish(folder, *jobs[:2], back)


def test_a_folder_that_is_too_large_to_compare_is_not_taken_for_the_same(run, folder, data):
    for name in range(1 << 16):
        os.link(data / ("part", "log")[name % 2], data / f"deep/{name}")
    stop(job := run(*PROGRAM, "data"))
    assert "over 65536 entries" in job.stderr
    (data / "deep/part").write_text("2")
    advice = advice_of(run("--resume", *PROGRAM, "data"))
    finish(folder, run("--resume", *advice, *PROGRAM, "data"))


def test_a_folder_may_hold_the_store_the_logs_and_named_outputs(run, folder):
    (folder / "work").mkdir()
    words = "--checkpoint", "work/saved", *PROGRAM, "work/.", "--output=work/result"
    (folder / "work/part").touch()
    stop(run(*words, store="work/store"))
    for name in "slurm-7.out", "epocharray-7-1", "epocharray-7.unsaved", "result":
        (folder / "work" / name).touch()
    finish(folder, run("--resume", *words, store="work/other"))


def test_a_start_that_commits_nothing_does_not_vouch_for_a_folder(run, write, folder, data):
    write(after="while os.path.exists('pause'): print('holding'); time.sleep(0.1)")
    stop(run(*PROGRAM, "data"))
    (data / "new").touch()
    (folder / "pause").touch()
    stop(run("--start-over", *PROGRAM, "data"))
    assert advice_of(run("--resume", *PROGRAM, "data"))[1] == "data"


def test_a_host_that_was_away_takes_the_others_word_for_a_folder(make_hosts, write, folder, data):
    def stop_all(jobs):
        for job in jobs.values():
            job.process.terminate()
        for job in jobs.values():
            job.wait(60)

    write(WRITES)
    words = *OPTIONS, "--run", "r", *PROGRAM, "data"
    hosts = make_hosts(3)
    jobs = hosts.launch_all(*words, env=ENV)
    jobs[2].wait_for_output("holding")
    stop_all({2: jobs.pop(2)})
    jobs[0].wait_for_output("holding", times=jobs[0].stdout.count("holding") + 5)
    stop_all(jobs)
    (data / "foreign").touch()
    jobs = hosts.launch_all(*words, env=ENV)
    wait_until(lambda: any("--may-differ 'data'" in job.stderr for job in jobs.values()),
               "a refusal")
    assert all(job.wait(90) != 0 and "holding" not in job.stdout for job in jobs.values())
    (data / "foreign").unlink()
    jobs = hosts.launch_all(*words, env=ENV)
    jobs[2].wait_for_output("holding")
    finish(folder, *jobs.values())


# ---- Variables

@pytest.mark.parametrize("store", ["store", "new"])
def test_a_named_run_is_resumed_only_with_its_variables(run, folder, store):
    words = "--run", "r", "--checkpoint", "saved", *PROGRAM
    stop(run(*words, MASS="1"))
    assert advice_of(run(*words, store=store, MASS="2", NEW="1"))[1] == "MASS,NEW"
    stop(run(*advice_of(run(*words, store=store)), *words, store=store))
    job = run("--resume-changed", *words, store=store + "2", MASS="2")
    job.wait_for_output("holding", times=3)
    stop(job)
    assert advice_of(run(*words, store=store + "2", MASS="1"))[1] == "MASS"
    finish(folder, run(*words, store=store + "2", MASS="2"))


def test_what_slurms_plugins_set_for_a_step_refuses_no_requeue(run, folder):
    def step(number):
        names = "SLURM_JOB_ID", "PALS_APID", "PALS_SPOOL_DIR", "SLINGSHOT_VNIS"
        return run("--run", "r", *PROGRAM, **dict.fromkeys(names, number))

    stop(step("1"))
    finish(folder, step("2"))


def test_those_are_the_ones_on_which_its_first_hosts_agree(make_hosts, write, folder):
    def launch(label, mass):
        return [hosts.launch(host, *OPTIONS, "--run", "r", *PROGRAM,
                             env=ENV | {"LABEL": f"{label}{host}", "MASS": mass[host]})
                for host in range(3)]

    hosts = make_hosts(3)
    for job in launch("first", "111"):
        job.wait_for_output("holding", times=2)
    hosts.crash(0, 1, 2)
    jobs = launch("second", "112")
    assert all(job.wait(90) != 0 and "holding" not in job.stdout for job in jobs)
    assert any("--may-differ 'MASS'" in job.cause for job in jobs)
    finish(folder, *launch("third", "111"))
