# A full disk ended a job, and only its own host said so

**How it showed.** In the check of the promises, seed 11108, another program filled the disk of one of five hosts. The job ended, as it may. But four
launchers said only `its program threw an exception`, so the operator there learnt neither the cause nor the remedy. Nothing was lost.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The C++ program called `sync` itself, and caught `OutOfDisk` outside the scope of its `Job`. The destructor can't read the exception, and
only a failed phase left it a cause to give. The others heard of the job's end before they heard of the abort.

**Fix.** The destructor names the abort from which the program has not recovered, if that is not worth a retry.

**Test.** `test_all_workers_hear_that_a_full_quota_has_ended_a_program_of_syncs` in tests/cluster/test_api.py.

**Cost.** None.

**Independent check.** A Python program of syncs filled a small ext4 on one of three hosts, and all three launchers named it. If the program catches `OutOfDisk` and exits, or raises an error of its own, they name
only that. A host that was full before its first manifest did not name its own disk, which has [its own fix](full-host-blames-the-others-for-their-absence.md).
