"""A job on one host among strangers, and on a host that is short of something."""

import contextlib
import random
import socket
import struct
import subprocess

import pytest

from harness import crc32c, settings_of
from programs import KIB, MIB

WORDS = 100_000


@pytest.fixture
def ports():
    """Four in a row that are free, below those that the kernel hands out."""
    while True:
        first = random.randrange(20_000, 30_000)
        with contextlib.suppress(OSError):
            for port in range(first, first + 4):
                socket.create_server(("127.0.0.1", port)).close()
            return range(first, first + 4)


@pytest.mark.sanitize
def test_garbage_on_the_workers_ports_disturbs_nothing(make_store, ports):
    store = make_store(cache=256 * KIB)
    job = store.run("Driven.RandomWorkload", "--port", ports[0], "--max-restarts", 0, epochs=2,
                    array_bytes=4 * store.workers * store.cache)
    job.wait_for_output("found epoch")
    assert {settings_of(pid)["host"] for pid in job.workers().values()} == {"127.0.0.1"}
    dice, delivered = random.Random(1), 0
    for _ in range(100):
        garbage = dice.choice([dice.randbytes(dice.randrange(1, 5000)), b"\xff" * 4096,
                               struct.pack("<Q", 1 << 62) * 64, b"GET / HTTP/1.1\r\n\r\n"])
        with contextlib.suppress(ConnectionError), socket.create_connection(
                ("127.0.0.1", dice.choice(ports)), timeout=60) as stranger:
            stranger.sendall(garbage)
            delivered += 1
    assert job.succeeds().result()["aborts"] == 0 and delivered > 0


def test_a_port_in_use_is_named_and_loses_nothing(make_store, ports):
    store = make_store()
    store.passes("Driven.CheckAndWrite", write=1, words=WORDS)
    with socket.create_server(("127.0.0.1", ports[2])):
        job = store.run("Driven.CheckAndWrite", "--port", ports[0], expect=1, write=2, words=WORDS)
        assert job.wait() != 0 and str(ports[2]) in job.cause
    store.passes("Driven.CheckAndWrite", expect=1, words=WORDS)


def test_a_disk_of_an_unknown_format_is_refused_and_kept(make_store):
    store = make_store()
    store.passes("Driven.CheckAndWrite", write=1, words=WORDS)
    manifest = store.worker_folders()[0] / "manifest.0"
    original = manifest.read_bytes()
    newer = bytearray(original)
    body_bytes, = struct.unpack_from("<Q", newer, 16)  # The header is in src/storage/store/frame.cc.
    struct.pack_into("<I", newer, 12, 99)
    struct.pack_into("<I", newer, 8, crc32c(newer[12:64 + body_bytes]))
    manifest.write_bytes(newer)
    for start in (lambda: store.command("verify"),
                  lambda: store.run("Driven.CheckAndWrite", write=2, words=WORDS)):
        refused = start()
        assert refused.wait() != 0 and "format 99" in refused.cause
    assert manifest.read_bytes() == newer
    manifest.write_bytes(original)
    store.passes("Driven.CheckAndWrite", expect=1, words=WORDS)


def test_a_full_file_system_loses_nothing_and_can_be_emptied(make_store):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("a small file system needs a mount namespace")
    store = make_store()
    small = store.path / "machine-1"
    small.mkdir(parents=True)
    mount = f'mount -t tmpfs -o size={8 * MIB},mode=755 small {small} && exec "$@"'
    store.passes("Driven.OutOfDisk", wrapper=["unshare", "--mount", "sh", "-c", mount, "sh"])


def test_a_store_can_be_used_after_others_have_filled_its_file_system(start, folder):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("a small file system needs a mount namespace")
    (folder / "small").mkdir()
    script = f"""mount -t tmpfs -o size={20 * MIB} small small &&
                 "$1" generate uniform -n 1000 --array a --dir small/store --workers 3 &&
                 ! cat /dev/zero > small/rest && exec "$@" """
    start("export", "a", "a.npy", "--dir", "small/store", "--unavailable-timeout", 20,
          wrapper=["unshare", "--mount", "sh", "-c", script, "sh"]).succeeds()
    assert (folder / "a.npy").exists()
