# A host that was added in a new rack ended the job

**Found by** an independent check of the latest fixes, on pretend hosts. 0.2.0 does not have it.

**How it showed.** Rack b of two was lost, and rack a went on. A host was added in rack c. The job stopped committing, and ended with "too few of the listed hosts".

**Cause.** A commit with an added host needs [listed hosts in two racks](replaced-hosts-begin-a-second-store.md). The view change admitted the newcomer, and that rule then blocked everybody.

**Fix.** A view change leaves out an added host that brings no copy, if the others can go on only without it. Such a host does not ask to join, and prints the `--hosts` that would let it in. It joins once a listed host of another rack is back.

**Considered.** To let the newcomer in gives the job two racks again. But then the loss of rack a leaves only empty listed hosts beside a whole store, which is how a second store began.

**Test.** `an_added_host_that_would_block_the_job_waits_for_a_listed_one` in tests/cluster/test_racks.py.

**Cost.** To replace a lost rack by one with other host names takes a restart with a new list.
