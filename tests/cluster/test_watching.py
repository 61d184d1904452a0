"""Seeing a job: its status, its progress, its metrics and its report."""
import contextlib
import html.parser
import json
import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
import urllib.request

import pytest

from harness import EPOCHARRAY, allocated_bytes, wait_until
from programs import KIB, command_line

HOLDER = r"\[(\S+)\] holding"


def status_of(*where, wrapper=()):
    answer = subprocess.run([*wrapper, EPOCHARRAY, "status", "--json", *map(str, where)],
                            capture_output=True, text=True)
    return json.loads(answer.stdout) if answer.returncode == 0 else None


def wait_for_status(condition, *where, **options):
    def seen():
        status = status_of(*where, **options)
        return status if status and condition(status) else None
    return wait_until(seen, "the status to show it")


def is_held(status):
    return status["fraction_done"] == (1 + 39 / 40) / 2 and len(status["waiting_for"]) == 1


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def fetch(url):
    with contextlib.suppress(OSError):
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=5).read()


class Page(html.parser.HTMLParser):
    """A report's cells, and whatever it would load."""

    def __init__(self, path):
        super().__init__()
        self.tags, self.texts, self.sources = set(), [], []
        self.feed(path.read_text())

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        self.sources += [value for name, value in attributes if name in ("src", "href")]

    def handle_data(self, data):
        self.texts.append(data)


@pytest.mark.sanitize
def test_status_names_the_worker_that_a_sync_waits_for(make_store, folder):
    store = make_store()
    assert store.command("status").wait() == 2
    # With sharing, a machine asks for the hot block only once.
    job = store.run("Driven.Watched", "--report", "run.html", "--no-machine-sharing")
    job.wait_for_output("holding")
    holder = re.search(HOLDER, job.stdout)[1]
    held = wait_for_status(is_held, "--dir", store.path)
    assert held["waiting_for"] == [holder]
    assert [held[key] for key in ("state", "phase", "epoch", "members", "machines", "copies")] == [
        "syncing", "dawdle 2/2", 6, 4, 2, 2]
    in_workers_folders = allocated_bytes(store.path.glob("machine-*/*/*"))
    assert 2 * 8 * 32 * 4 * KIB <= held["disk_bytes"] <= in_workers_folders * 1.1
    assert f"waiting for {holder} (computing)" in store.command("status").succeeds().stdout

    watcher = store.command("status", "--watch", "--json")
    watcher.wait_for_output('"state":"syncing"', times=3)
    (folder / "go on.flag").touch()
    job.succeeds()
    last = watcher.succeeds().result()
    assert (last["state"], last["epoch"]) == ("succeeded", 7)

    history = last["history"]
    phases = {phase["phase"]: phase for phase in history["phases"]}
    assert list(phases) == ["create <words>", "resize <words>", "fill", "crowd", "share a block", "dawdle"]
    assert phases["fill"]["traffic"]["disk_written_bytes"] == 2 * 8 * 32 * 4 * KIB
    assert phases["crowd"]["seconds"]["reads"] > 0 == phases["crowd"]["seconds"]["claims"]
    assert phases["share a block"]["seconds"]["claims"] > 0
    # One worker of four was busy for two seconds or more, and the others waited for it.
    dawdle = phases["dawdle"]["seconds"]
    assert dawdle["others"] > 2 * dawdle["computing"] > 1
    assert history["stragglers"][0]["worker"] == holder
    assert history["slow_machines"][0]["machine"] == history["stragglers"][0]["machine"] != ""
    # Every core of the host is accounted for, once.
    core_seconds = sum(phases["dawdle"]["usage"][2:6]) / 1e6
    assert 0.6 < core_seconds / os.cpu_count() / sum(dawdle.values()) < 1.6
    hottest = "array '<words>', records [2560, 3072)"
    assert history["hot_blocks"][0]["block"] == hottest

    page = Page(folder / "run.html")
    assert {"succeeded", "Where the cores went", "dawdle", holder, hottest} <= set(page.texts)
    assert not page.sources and not page.tags & {"script", "link", "words"}


def test_a_pause_a_crash_and_a_killed_launcher_all_show(make_store, folder):
    store = make_store()
    job = store.run("Driven.Watched", "--failure-timeout", 60)
    holder, = wait_for_status(is_held, "--dir", store.path)["waiting_for"]
    index, victim = (0, "machine-0/0") if holder != "machine-0/0" else (1, "machine-0/1")
    os.kill(job.workers()[index], signal.SIGSTOP)
    wait_for_status(lambda status: set(status["waiting_for"]) == {holder, victim}, "--dir", store.path)
    assert f"{victim} (silent for " in store.command("status").succeeds().stdout

    os.kill(job.workers()[index], signal.SIGKILL)
    abort, = wait_for_status(lambda status: any(each["lost_s"] > 1 for each in status["history"]["aborts"]),
                             "--dir", store.path)["history"]["aborts"]
    assert victim in abort["cause"] and abort["phase"] == "dawdle"

    job.kill()
    assert "launcher was killed" in status_of("--dir", store.path)["outcome"]
    store.command("report", "-o", "run.html").succeeds()
    assert {"failed", abort["cause"]} <= set(Page(folder / "run.html").texts)


def test_the_report_names_phases_that_are_slow_through_small_calls(make_store, folder):
    make_store(workers=4, machines=4).passes("Driven.SmallCalls", "--report", "run.html")
    texts = Page(folder / "run.html").texts
    advice = {texts[at - 3]: text for at, text in enumerate(texts) if text.startswith("Collect the")}
    assert set(advice) == {"get singly", "write singly"}
    assert "gather" in advice["get singly"] and "scatter" in advice["write singly"]


def test_status_does_not_show_the_success_of_a_host_that_the_latest_job_lacks(make_hosts, folder):
    hosts = make_hosts(3)
    hosts.folder = lambda host: folder / "store"
    for launcher in hosts.launch_all("--shared-disk", "--", "true").values():
        launcher.succeeds()
    assert status_of("--dir", folder / "store")["state"] == "succeeded"
    for launcher in hosts.launch_all("--shared-disk", "--", "false", among=[0, 1]).values():
        assert launcher.wait() != 0
    assert status_of("--dir", folder / "store")["state"] == "failed"


def test_status_shows_a_start_that_was_refused(start, folder, make_hosts):
    start("generate", "uniform", "-n", 10, "--array", "points", "--dir", "one").succeeds()
    shutil.rmtree(folder / "one/ledger")
    hosts = make_hosts(1)
    hosts.launch(0, "--", "true").succeeds()
    refused = {folder / "one": start("run", "--dir", "one", "--", "true"),
               hosts.folder(0): hosts.launch(0, "--metrics", "nowhere:1", "--", "true")}
    for store, launcher in refused.items():
        assert launcher.wait() == 2
        status = status_of("--dir", store)
        assert (status["state"], status["exit_code"]) == ("failed", 2) and status["outcome"] in launcher.cause


def test_a_job_on_several_hosts_that_ends_without_ranks_replaces_the_report(
        make_hosts, start, folder):
    start("generate", "uniform", "-n", 10, "-o", "before.npy", "--report", "run.html").succeeds()
    assert "exit 7" not in (folder / "run.html").read_text()
    for launcher in make_hosts(2).launch_all("--report", "run.html", "--", "sh", "-c", "exit 7").values():
        assert launcher.wait(90) != 0
    assert "exit 7" in (folder / "run.html").read_text()


def test_status_of_several_hosts_needs_the_secret(make_hosts, folder):
    hosts = make_hosts(3)
    launchers = hosts.launch_all("--workers-per-host", 2, "--cache", "1MiB", "--block-size", "4KiB",
                                 "--report", "run.html", "--", *command_line("Driven.Watched"))
    absent = "10.42.0.9"
    listed = ["--hosts", ",".join([*hosts.addresses, "localhost", absent])]  # One host has two names.
    held = wait_for_status(is_held, *listed, "--secret-file", hosts.secret_file, wrapper=hosts.wrapper(1))
    assert held["waiting_for"] == re.findall(HOLDER, "".join(each.stdout for each in launchers.values()))
    assert (len(held["workers"]), held["machines"], held["silent_hosts"]) == (6, 3, [absent])

    (folder / "guess").touch(0o600)
    (folder / "guess").write_text("not the secret, though it is long enough")
    assert not status_of(*listed, "--secret-file", folder / "guess", wrapper=hosts.wrapper(1))

    (folder / "go on.flag").touch()
    for host, launcher in launchers.items():
        launcher.succeeds()
        own = status_of("--dir", hosts.folder(host))
        assert len(own["workers"]) == 2
        fill = next(phase for phase in own["history"]["phases"] if phase["phase"] == "fill")
        assert fill["traffic"]["disk_written_bytes"] == 2 * 8 * 32 * 4 * KIB
    assert "6 workers" in Page(folder / "run.html").texts


@pytest.mark.skipif(not shutil.which("prometheus"), reason="Prometheus is not installed")
def test_prometheus_scrapes_the_metrics_and_a_log_gets_plain_lines(make_store, folder):
    store, ours, theirs = make_store(), free_port(), free_port()
    job = store.run("Driven.Watched", "--metrics", ours)
    holder, = wait_for_status(is_held, "--dir", store.path)["waiting_for"]
    lint = subprocess.run(["promtool", "check", "metrics"], capture_output=True,
                          input=fetch(f"http://127.0.0.1:{ours}/metrics"))
    assert lint.returncode == 0, lint.stderr.decode()

    def query(expression):
        answer = fetch(f"http://127.0.0.1:{theirs}/api/v1/query?query={expression}")
        return answer and json.loads(answer)["data"]["result"]

    (folder / "prometheus.yml").write_text(json.dumps({"scrape_configs": [{
        "job_name": "job", "scrape_interval": "1s", "static_configs": [{"targets": [f"127.0.0.1:{ours}"]}]}]}))
    with subprocess.Popen(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=series",
                           f"--web.listen-address=127.0.0.1:{theirs}"], cwd=folder) as prometheus:
        try:
            slow, = wait_until(lambda: query("epocharray_worker_holds_up_sync==1"), "a scrape")
            assert slow["metric"]["worker"] == holder
            assert query("sum(epocharray_worker_syncs_total)")[0]["value"][1] == "24"
        finally:
            prometheus.kill()

    job.wait_for_output("left")
    assert re.search(rf"^epocharray: at .* s, epoch 6, dawdle: 99%, .* left, waiting for {holder}",
                     job.stderr, re.MULTILINE)
    assert job.stderr.replace("\n", "").isprintable() and job.stderr.isascii()


@pytest.mark.parametrize("metrics, beyond_loopback", [("9464", []), ("0.0.0.0:9464", ["0.0.0.0:9464"])])
def test_one_host_listens_beyond_loopback_only_when_asked_to(make_hosts, make_store, metrics,
                                                             beyond_loopback):
    alone = make_hosts(1).wrapper(0)
    make_store().run("Driven.Watched", "--metrics", metrics, wrapper=alone).wait_for_output("holding")
    sockets = subprocess.check_output([*alone, "ss", "--no-header", "-nltu"], text=True)
    addresses = [line.split()[4] for line in sockets.splitlines()]
    # Each worker has its port for both TCP and UDP.
    assert (len(addresses), len(set(addresses))) == (2 * 4 + 1, 4 + 1)
    assert [each for each in addresses if not each.startswith("127.0.0.1:")] == beyond_loopback


@pytest.mark.parametrize("option", [["--metrics", "somewhere:9000"], ["--metrics", "many"],
                                    ["--report", "absent/run.html"]])
def test_a_bad_option_stops_the_job_before_it_starts(start, option):
    job = start("run", *option, "--", "echo", "started")
    assert job.wait() == 2 and option[0] in job.stderr and not job.stdout


@pytest.mark.skipif(not shutil.which("tmux"), reason="tmux is not installed")
def test_a_terminal_gets_a_bar_that_is_gone_in_the_end(folder):
    def tmux(*arguments):
        return subprocess.check_output(["tmux", "-u", "-S", folder / "tmux", *arguments], text=True)

    def screen_with(text):
        screen = tmux("capture-pane", "-p")
        return screen.rstrip().splitlines() if text in screen else None

    job = shlex.join(map(str, [EPOCHARRAY, "run", "--cache", "1MiB", "--block-size", "4KiB", "--",
                               *command_line("Driven.Watched")]))
    tmux("new-session", "-d", "-x", "100", "-y", "40", "-c", folder, f"{job}; echo exit $?; sleep 600")
    try:
        *above, bar = wait_until(lambda: screen_with("waiting for"), "the bar")
        assert re.match("dawdle █{19}░  99%  .* left  waiting for ", bar)
        assert re.fullmatch(HOLDER, above[-1])
        (folder / "go on.flag").touch()
        lines = wait_until(lambda: screen_with("exit 0"), "the job's end")
        assert sum(line.endswith("[  PASSED  ] 1 test.") for line in lines) == 4
        assert not any("█" in line or "left" in line for line in lines)
    finally:
        tmux("kill-server")


def test_the_main_job_draws_its_points_for_the_report(start, folder):
    start("bench", "job", "-n", 100_000, "--steps", 1, "--workers", 2, "--cache", "16MiB",
          "--dir", "store", "--picture", "points.png").succeeds()
    start("report", "--dir", "store", "--picture", "points.png", "-o", "run.html").succeeds()
    page = Page(folder / "run.html")
    source, = page.sources
    picture = (folder / "points.png").read_bytes()
    assert fetch(source) == picture and picture.startswith(b"\x89PNG")
    assert len(picture) > 20_000  # A blank one compresses to a tenth of that.
    assert "knn and gravity 1" in page.texts


def test_the_history_has_the_checkouts_of_all_workers_and_the_recovery_apart(make_store):
    store, reads = make_store(), 100_000
    store.passes("Driven.ReadsThroughAFailure", reads=reads)
    history = json.loads((store.path / "status.json").read_text())["history"]

    def total(key):
        return sum(each[key] for each in history["checkouts"])

    assert 4 * reads <= total("checkouts") < 8 * reads and total("interrupted") == 3
    assert 0 < total("waited") < reads / 10
    assert all(each["p99_ms"] <= each["p99_of_waits_ms"] <= each["max_ms"] for each in history["checkouts"])
    assert 0 < history["aborts"][0]["recovery_s"] < history["aborts"][0]["lost_s"]
