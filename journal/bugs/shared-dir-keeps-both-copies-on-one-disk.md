# With one `--dir` for all hosts, both copies lay on one disk

**How it showed.** Three hosts got the same folder, as on NFS or Lustre. Nothing said so, and `verify` ended with
"every block is intact on two machines".

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Each host makes a folder of its own in `--dir`, and never looked whether the others' were beside it.

**Fix.** A launcher refuses a `--dir` that has the folder of another listed host, or that `statfs` shows to be on a
network file system. With `--shared-disk` the operator says that this is meant. `verify` and `status` then say that
the copies are on a disk which the hosts share.

**Test.** `tests/cluster/test_folders.py`: `test_hosts_share_a_dir_only_if_that_is_meant`. No test has a real
network file system.

**Cost.** A store that was made in a shared folder needs `--shared-disk` from now on. Separate folders on one
device that no host can tell is shared, as through FUSE or iSCSI, go unnoticed. The nodes of the Slurm test shared
their `--dir`, and now each has its own. Four tests in `test_hosts.py`
now pass the option.

**Independent check.** Two hosts that reached one new folder through different symbolic links were refused.
