# An empty first host rebuilt one ledger for folders of a store and of its copy

**How it showed.** The first listed host had a new disk. Of the others, one had the `--dir` of the store, and one that of its fresh copy. With `--rebuild-ledger` the job ran on both folders, and ended with 0.

**Cause.** The first host plans the rebuild, and [looked for a copy](job-on-a-copy-takes-over-a-folder-of-the-original.md) only by comparing each host with itself. It had nothing to compare.

**Fix.** An empty first host refuses if some hosts have a second folder where its own `--dir` points, and others of that ledger have none.

**What it does not tell.** If its `--dir` points at neither, no host finds a second folder. Like other paths that fit no common pattern, that is [still open](copy-under-the-same-dir-passes-for-an-old-disk.md).

**Test.** `test_an_empty_host_rebuilds_no_ledger_for_a_copy_and_its_original` in tests/cluster/test_other_stores.py.

**Cost.** Such a rebuild is refused also if that second folder is only an old one. Move it away, with the printed command.

**Found by** an independent check of the fix.

**Independent check.** Its test fails without it. Three more mixes, on three and four hosts, were refused. Rebuilds ran with all hosts on the store, all on the copy, a new `--dir` on the empty host, and a copy on one host only.
One mix still runs: the empty host's `--dir` points at the copy, and the host that is on the original has removed its own copy. Only a comparison of two hosts with data would show that. It is a second case of the open bug above.
