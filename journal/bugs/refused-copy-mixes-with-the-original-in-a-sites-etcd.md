# With `--etcd`, hosts that waited on a copy joined a job on the original

**How it showed.** Each host's script ran a trial on a fresh copy, and then the same command on the store. The first host was refused first, and went on. The others, still waiting on the copy, joined it.
One job ran on folders of both, in the original's ledger, and ended with 0. The original then lacked most of its last commit. One host with a mistyped `--dir` did the same.

**Cause.** [A copied folder](copy-of-a-store-shares-the-sites-ledger.md) passed for one from a backup as soon as any host of the job had an original.

**Fix.** A copy stands in for no folder that is still on its host, be that the one that its `ledger.json` names, or one that the site's etcd lists. The error says to move that one away, or to rebuild the ledger.
And a host that was heard with a copy does not vouch through a later launcher, which covers folders that are swapped in one place.

Not built: to ask for more originals than copies. A launcher hears only a few neighbours, so a rack whose disks were moved would be kept out.

**Test.** In tests/cluster/test_rebuild_ledger.py: `test_a_copy_beside_its_original_joins_no_job_until_that_is_moved_away` and `test_a_copy_does_not_join_a_host_that_has_gone_on_to_the_original`.

**Cost.** With `--etcd`, after a host's folder is copied to a new disk, the old one must be moved away.

**Found by** an independent check of the operator's tools.

**Independent check.** Both tests fail at 5b1c8179. On three hosts, a folder that was replaced by its copy rejoined: at a job's start, three seconds late, and in a running job. A host went on in an empty `--dir` beside its old one.
