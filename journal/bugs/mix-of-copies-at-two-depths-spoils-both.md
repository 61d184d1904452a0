# A job on parts of two copies still spoiled both

**Found by** an independent check of [the first fix](mix-of-two-copies-spoils-both.md).

**How it showed.** One of three hosts got another copy of the store than the others, and the job wrote to both. The copies' paths differed in depth, or each had been verified, or `--dir` was a link of one name on all hosts.

**Cause.** A host looked for the other's copy under one guessed path, and only before its own copy's first job.

**Fix.** A copy gets a random id with its first job, which its hosts keep in `launcher.home`. Folders with different ids share neither an opening nor a ledger, whatever their paths.
Fresh copies have the same bytes, so only their paths can tell them apart. A host now tries every ending of the other's `--dir`, with and without its links resolved, and takes the longest that names a folder.

**Other ways.** To look at paths after the first job too would refuse a host that has moved its folder to where others keep a spare copy.
To note the id when a host joins the ledger would keep out the coordinator of an abandoned first opening, so it is noted once a worker runs.

**What it can't tell.** Two fresh copies pass if no host has the other one under a like name.

**Test.** `a_mix_of_two_copies_is_refused_however_they_are_named` in tests/cluster/test_other_stores.py.

**Cost.** One more number in the note, the offer and ledger.json. Before its first job, a copy's launcher looks at a few dozen paths.
