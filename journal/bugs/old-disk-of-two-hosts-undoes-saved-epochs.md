# A store of two hosts went on from one old disk, and then erased the sound one

**How it showed.** The host with the ledger's only member came back with an old disk while the other was cut off. With a third host it read old values
and committed. When the second returned, its disk was overwritten.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A lone voter was its own quorum, and needed nobody's answer. Only members' hosts told what their disks record. And any disk at a lower
epoch passed for an ancestor of the ledger's commit.

**Fix.** A lone voter that may be old waits for every listed host, and for every host that its disk says has blocks. It asks what their disks record
at that moment, since a launcher may have run all along. A ledger that is behind them, or empty, is refused. As a last defence, commits have authors
(folder-of-a-cloned-store-is-believed.md), so the sound disk would not be erased.

**Test.** `test_the_old_disk_of_the_only_voter_undoes_nothing` in `tests/cluster/test_other_stores.py`, and the fault
`start_on_two_hosts_and_restore_the_voter` of `simulate_launchers`.

**Cost.** Availability: if the lone voter's host is rebooted while another of the job's hosts is gone, the job needs `--rebuild-ledger`, and says so.
Every launcher reads its workers' manifests when it starts.

**Independent check.** The simulator's fault fails once the wait for witnesses is taken out. With a mistyped `--dir` on the other host as well, the store
still went back. That has [its own fix](wrong-dir-and-an-old-disk-undo-saved-epochs.md).
