# With `--etcd`, a copy that its own files did not give away shared the original's ledger

**How it showed.** A store was copied while an earlier version ran it, to the same hosts or to others. A job on the copy locked the original out, with advice that could not work. If the same program ran on both at once,
the original's workers could join the copy's job, and have their disks refilled. Some snapshots of a file system did the same.

**Cause.** [The first fix](copy-of-a-store-shares-the-sites-ledger.md) knew a copy only by what `ledger.json` says of its own folder. An earlier version's file says nothing, and a snapshot has the original's inodes.

**Fix.** Three rules, which a launcher applies before it starts a worker. Each refusal prints the command with `--rebuild-ledger`, which gives that store its own ledger at its own last commit.

- A folder that was written under another host's name counts as a copy. Every version's disks record that name. Only a host that has the store, and has started workers, can vouch for a copy.
- The site's etcd lists the folders that each host has used (`SiteClaim`). One that has data and is not listed is refused, while a listed one of that ledger is still on the host. If none is, the store was moved, and goes on.
- It also has the latest job's port. A launcher with another port is refused while that job runs. This is decided first, so two copies that start at once don't each win some hosts. It also holds where neither can see the other's folders.

A list of folders alone would have missed a copy on other hosts, and two that start at once.

**What no rule can tell.** Two folders with the same bytes on one host differ in nothing that says which was first. So the first to run keeps the ledger, and it may be the original that is refused.
If the one that ran is out of sight, the other is a store whose disks were all put back. Its job finds no last commit, erases nothing, and [prints the same command](backup-put-back-in-place-gets-no-rebuild-advice.md).
And a folder that is started as a host of the other store's job, on its port, where that store has no folder, is a host that comes back with an old disk. It is refilled once the job has every block, as with the launchers' own etcd. That loses data, and is [still open](folder-that-joins-the-job-of-its-copy-is-refilled.md).

**Test.** In tests/cluster/test_rebuild_ledger.py: `test_a_copy_that_its_files_do_not_give_away_leaves_the_sites_ledger_to_the_original`, `test_of_an_older_versions_two_copies_the_second_to_run_is_refused_and_loses_nothing`,
`test_an_older_versions_copy_on_other_hosts_leaves_the_sites_ledger_to_the_original` and `test_a_store_does_not_join_the_job_that_its_copy_runs_on_another_port`. For what must still work:
`test_a_store_in_a_sites_etcd_may_move_and_take_back_a_folder_that_was_replaced` and `test_one_host_of_a_store_in_a_sites_etcd_may_get_another_name`.

**Cost.** With `--etcd` only: a key for each host and one more, which each launcher reads at its start, and a field in `ledger.json`. If all hosts were renamed, `--rebuild-ledger` is now needed, as the documents always said.
A job whose `--port` is not the last one's waits ten seconds if a host that it asks is silent.

**Found by** an independent check of the first fix. The copy on other hosts: the developers, by trying it.

**Independent check.** The tests of copies fail at 5b1c8179. Sound stores on two to four hosts gave right counts after a host was wiped, replaced, added, brought back or renamed, after a crash of all, on other ports (once with a silent host),
with `--shared-disk` on changing hosts, and after jobs of ac2ff59 and 5b1c8179. `status` worked beside a job, and `verify` as one. Two things lost data: [a mistyped `--dir` in an older copy's first job](older-copy-and-its-original-share-a-first-job.md), which is fixed,
and the open case above. Slurm itself, and a site's etcd of several members, were not tried.
