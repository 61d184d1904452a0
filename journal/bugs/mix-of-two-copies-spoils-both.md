# A job on parts of two copies of a store spoiled both

**Found by** an independent check of [the fix for a copy and its original](job-on-a-mix-of-a-copy-and-its-original.md).

**How it showed.** A store on three hosts was copied twice. One host got the second copy, and two the first. The first then had the job's array, and the second did not open.

**Cause.** A folder only counted its copyings, and both copies counted one.

**Fix.** A host whose folder has left its home looks at the other hosts' `--dir`. If it has a second folder of the store under such a name, it takes part in no opening, and joins no ledger (`LedgerAgent::is_held_by_another_copy`).
Only the end of the path that has changed is compared, since its start may differ from host to host. This also finds a copy beside a renamed original.

**Other ways.** To require equal paths refuses hosts that name a copy after themselves, or move one folder. With the second folder as evidence, those go on.

**What it can't tell.** A store on which only 0.2.0 has run has no note of its home. Nor does a host notice if it lacks the other copy, or has it under a name of its own.

**Test.** `a_job_on_parts_of_two_copies_is_refused` in tests/cluster/test_other_stores.py.

**Cost.** None, unless a moved folder has left an old one of the same store under the other hosts' name. That must be removed.
