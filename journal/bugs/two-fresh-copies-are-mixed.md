# Two fresh copies of a store could be mixed

**How it showed.** Each of two hosts had only one copy, under another name than the other's. A job ran on both, and left neither as it was.

**Cause.** A host [looked for the other's copy](mix-of-copies-at-two-depths-spoils-both.md) on its own disk, and took no evidence for agreement.

**Fix.** That search is deleted. Each folder notes where it last joined a job, so its launcher knows what has changed in its path, such as `store` to `trial`. A folder that has moved joins only hosts whose paths have changed alike, or not at all.
A copy remembers its change, for hosts that have missed its first job. `--rebuild-ledger` overrides the refusal.

**Other ways.** To ask for one real path on all hosts is simpler. But it refuses every copy or move of a store whose `--dir` has the host's name in it, also one that is unpacked from a backup.

My first form kept an exemption for hosts that have got other names, and so still mixed their copies.

**What it can't tell.** If each host has a `--dir` of its own, a folder that has changed hosts has changed its path too. Unless its original is still there, it then passes for any copy.

**Test.** `a_mix_of_two_copies_is_refused_if_no_host_has_both`, `a_mix_is_refused_on_hosts_that_have_got_other_names` and `a_fresh_copy_does_not_join_a_later_job_of_another` in tests/cluster/test_other_stores.py.

**Cost.** Hosts that move their folders to unlike places at the same time need `--rebuild-ledger` once.
