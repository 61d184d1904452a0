"""Copies of a store whose workers' folders are links to other disks."""
import shutil
import subprocess

import pytest
from harness import EPOCHARRAY


def link_elsewhere(folder, pattern):
    paths = sorted(folder.glob(pattern))
    assert paths
    for number, path in enumerate(paths):
        path.symlink_to(path.rename(folder / f"disk-{number}"))


def generate(start, array, store, env=None):
    return start("generate", "uniform", "-n", 1000, "--array", array, "--dir", store,
                 "--workers", 2, env=env)


def is_refused(job):
    return job.wait() == 2 and "cp -aL" in job.stderr


@pytest.mark.parametrize(
    "linked", ["store/machine-*/worker-*", "store/machine-*/worker-1", "store/machine-*"])
def test_a_copy_that_shares_the_originals_folders_is_refused(start, folder, linked):
    generate(start, "kept", "store").succeeds()
    link_elsewhere(folder, linked)
    subprocess.run("cp -a store copy && cp -aL store whole", shell=True, check=True, cwd=folder)
    assert is_refused(generate(start, "trial", "copy"))
    generate(start, "trial", "whole").succeeds()

    (folder / "store").rename(folder / "renamed")
    assert is_refused(generate(start, "trial", "copy"))
    (folder / "copy").rename(folder / "store")
    assert is_refused(generate(start, "trial", "store"))
    generate(start, "later", "renamed").succeeds()
    listing = start("ls", "--dir", "renamed")
    listing.succeeds()
    assert "kept" in listing.stdout and "trial" not in listing.stdout


@pytest.mark.parametrize("blur", ["mkdir archive; mv store archive", "rm disk-*/owner"],
                         ids=["the original has moved", "as 0.2.0 left it"])
def test_such_a_copy_is_refused_even_if_its_original_is_not_found(start, folder, blur):
    generate(start, "kept", "store").succeeds()
    link_elsewhere(folder, "store/machine-*/worker-*")
    subprocess.run(f"cp -a store copy; {blur}", shell=True, check=True, cwd=folder)
    for _ in range(2):
        assert is_refused(generate(start, "trial", "copy"))
    original, = folder.glob("**/store")
    generate(start, "later", original).succeeds()


@pytest.mark.parametrize("notes", [":", "rm store/*/*/owner"], ids=["as it ended", "as if killed"])
def test_so_is_a_copy_by_hard_links(start, folder, notes):
    generate(start, "kept", "store").succeeds()
    subprocess.run(f"{notes}; cp -al store copy", shell=True, check=True, cwd=folder)
    for _ in range(2):
        assert is_refused(generate(start, "trial", "copy"))
    generate(start, "later", "store").succeeds()


def test_a_store_with_links_may_be_moved_by_a_copy_and_a_removal(start, folder):
    generate(start, "kept", "store").succeeds()
    link_elsewhere(folder, "store/machine-*/worker-*")
    shutil.copytree(folder / "store", folder / "moved", symlinks=True)
    shutil.rmtree(folder / "store")
    generate(start, "later", "moved", {"EPOCHARRAY_STORE_WAS_MOVED": "1"}).succeeds()
    generate(start, "last", "moved").succeeds()
    (folder / "alias").symlink_to("moved")
    start("verify", "--dir", "alias").succeeds()


@pytest.mark.parametrize("linked", ["host-*/*/worker-0", "host-*/*"])
def test_so_is_such_a_copy_of_a_hosts_part(make_hosts, folder, linked):
    hosts = make_hosts(2)
    program = "--", EPOCHARRAY, "generate", "uniform", "-n", 1000, "--array", "kept"
    for launcher in hosts.launch_all(*program).values():
        launcher.succeeds()
    link_elsewhere(folder, linked)
    shutil.copytree(hosts.folder(0), folder / "copy", symlinks=True,
                    ignore=shutil.ignore_patterns("etcd"))
    hosts.folder = lambda host: folder / "copy"
    assert is_refused(hosts.launch(0, "--unavailable-timeout", 1, *program))
