# A job on parts of a copy and of its original spoiled both

**Found by** an independent check of default settings.

**How it showed.** A store on three hosts was copied for a trial, and only one host got the copy as its `--dir`. The job exited with 0. The original then had the trial's values, and the copy did not open.

**Cause.** A fresh copy has the bytes of its original, and nothing else told them apart.

**Fix.** Each host's folder keeps a note, `launcher.home`, of its path and inode when it last joined a ledger, with a count of copyings (`launcher/hosts/folder_home.h`). A folder that finds the one of its note
still lying there is a copy, and counts one more. An opening is refused if its witnesses' counts differ, and a late host does not join a ledger with another count. A folder whose former self is gone was only moved,
or was put back. It goes with any count, and so does a folder without a note. `--rebuild-ledger` overrides the refusal.

**Other ways.** To refuse a start in which only some paths have changed needs an option for every move, and misses the late host. A flag "fresh copy" in place of the count would keep out a host that has missed the copy's first job.

**What it can't tell.** A copy that takes its original's path is just like a disk that was put back. A store on which only 0.2.0 has run has no notes until its next job.

**Two tests were replaced.** `a_job_on_parts_of_a_fresh_copy_and_its_original_leaves_the_other_parts_a_store` expected the mixed job to run. Its successor wants both stores unchanged.
`a_host_that_brings_the_original_to_a_job_on_its_copy_loses_nothing` expected that folder to be set aside, and put it back by hand. It now wants the folder untouched.

**Test.** In tests/cluster/test_other_stores.py: `a_job_on_parts_of_a_copy_and_its_original_is_refused`, the two tests of a host that brings the other folder, and two tests of what must still work.

**Cost.** One small file on each host. To move one host's folder with `cp`, remove or rename the old one before the next job.
