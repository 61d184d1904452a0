# A store that took turns with its copy under one `--dir` was erased

**How it showed.** A copy was put where the store was, and a job ran on it. One host put the original back and started a launcher, and that folder was refilled. Also, `--rebuild-ledger` ran on folders of both if its first host was empty, and pointed at neither.

**Cause.** An original that is put back has the path, bytes and inode of a disk that is restored from a snapshot. The two differ only in which data the operator means to keep. And an empty first host compared the others only with its own `--dir`.

**Tried.** Launchers kept a list of the folders that theirs were copied from, and refused those. That saved the original in one order of the swap, and made a job fail whose host had a restored disk.

**Fix.** The job goes on, and [the folder is set aside](folder-that-joins-the-job-of-its-copy-is-refilled.md), which is right in both cases. An empty first host now also asks what the first host with data would have asked.

**What it does not tell.** A folder of the original that is there before the copy's first commit is equal to its copy, and the job writes to it. The original then lacks that machine, like one that has lost a disk. Its other folders are kept.

**Test.** In tests/cluster/test_set_aside.py: `test_an_original_that_joins_the_job_of_its_copy_can_be_put_back`, `test_an_original_outlives_a_job_that_began_on_one_of_its_folders` and `test_an_empty_first_host_notices_a_copy_that_only_other_hosts_show`.

**Cost.** In a rebuild whose first host is empty, it asks each host whose `--dir` differs twice more.

**Found by** an independent check.

**Independent check.** The old script's second case passes, and its first does once the folder that was set aside is put back.
A folder that joins before the copy's first commit loses nothing by itself: its twin in the copy has the same bytes and is untouched, and the original opened whole from such twins.
Only an operator who has deleted the twin too has then run a job on the one folder that was left.
