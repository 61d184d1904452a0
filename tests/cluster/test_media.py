"""Stores on several hosts whose folders are in memory, or on a device that they may share."""
import subprocess

import pytest
from harness import EPOCHARRAY

SAVE = "--cache", "16MiB", "--", EPOCHARRAY, "generate", "uniform", "-n", 100, "--array", "points"
IN_MEMORY = "EPOCHARRAY_STORE_IN_MEMORY"
PART_MIB = 320


@pytest.fixture
def mount(folder):
    """Name it before the fixtures that start processes, so that those end first."""
    mounted = []

    def mount_on(path, *arguments):
        path.mkdir(parents=True)
        if subprocess.run(["mount", *arguments, path], capture_output=True).returncode != 0:
            pytest.skip(f"mount {arguments} needs root and the kernel")
        path.chmod(0o700)
        mounted.append(path)

    yield mount_on
    for path in reversed(mounted):  # Lazily, since other tests' namespaces may hold a copy.
        subprocess.run(["umount", "--lazy", path], check=True)


def format_part(image, offset_mib=0):
    subprocess.run(["truncate", "-s", f"{offset_mib + PART_MIB}M", image], check=True)
    subprocess.run(["mkfs.ext4", "-qF", "-E", f"offset={offset_mib << 20},nodiscard", image,
                    f"{PART_MIB}M"], check=True)


def is_refused(launcher, *words):
    return launcher.wait(60) == 2 and all(word in launcher.cause for word in words)


def succeed(launchers):
    for launcher in launchers:
        launcher.succeeds(90)


@pytest.mark.parametrize("what", ["tmpfs", "ramfs", "an image on tmpfs", "a worker on tmpfs"])
def test_a_store_in_memory_is_refused(mount, make_hosts, folder, monkeypatch, what):
    monkeypatch.delenv(IN_MEMORY)
    hosts, kind = make_hosts(2), what.split()[-1]
    if what == "an image on tmpfs":
        mount(folder / "memory", "-t", kind, "none")
        format_part(folder / "memory/image")
        mount(hosts.folder(0), "-o", "loop", folder / "memory/image")
    elif what == "a worker on tmpfs":
        mount(hosts.launcher_folder(0) / "worker-0", "-t", kind, "none")
    else:
        mount(hosts.folder(0), "-t", kind, "none")
    assert is_refused(hosts.launch(0, "--shared-disk", *SAVE), f"on {kind}", f"{IN_MEMORY}=1")
    monkeypatch.setenv(IN_MEMORY, "1")
    succeed(hosts.launch_all(*SAVE).values())


def test_hosts_on_two_parts_of_one_image_need_the_operators_word(mount, make_hosts, folder):
    hosts, image = make_hosts(2), folder / "image"
    for host in 0, 1:
        format_part(image, host * PART_MIB)
    for host in 0, 1:
        part = f"offset={host * PART_MIB << 20},sizelimit={PART_MIB << 20}"
        mount(hosts.folder(host), "-o", f"loop,{part}", image)
    for host in 0, 1:
        switch = {"SLURM_TOPOLOGY_ADDR": f"leaf{host}.node",
                  "SLURM_TOPOLOGY_ADDR_PATTERN": "switch.node"}
        launcher = hosts.launch(host, *SAVE, env=switch)
        assert is_refused(launcher, str(image), "--rack", "--shared-disk")
    succeed(hosts.launch_all("--shared-disk", *SAVE).values())
    succeed([hosts.launch(host, "--rack", host, "--", EPOCHARRAY, "ls") for host in (0, 1)])
