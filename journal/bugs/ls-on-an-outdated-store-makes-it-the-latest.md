# `ls` on an outdated store made it the latest

**Found by** an independent check of [the fix that added `latest-store`](outdated-store-wins-over-late-hosts-that-it-once-listed.md).

**How it showed.** After `run --hosts ... --checkpoint kept -- epocharray ls` on the old store, that store won over its late rack again. After such an `ls` on new hosts, the live store no longer started with one host down.

**Cause.** The launcher was to leave out visits, but only a worker knows that its job is one.

**Fix.** A worker says so when it reports that it runs.

**Test.** `only_a_visit_runs_on_a_store_that_is_not_noted` in tests/cluster/test_taken_folders.py.

**Cost.** None.
