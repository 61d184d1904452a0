# If the first host's disk was full, no host ended with that cause

**How it showed.** The first host had no room for the first member of a new ledger. It warned of `no space left on device`, but all hosts ended with "there is no ledger to use", and gave no cause.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The member is restarted until the time is up, and what it said never became the launcher's reason for waiting. The other hosts said only that the first "has a ledger".

**Fix.** While a ledger is being made, a member that fails for lack of room is that reason: "its first member, on HOST, is out of disk". The other hosts repeat it. A host that outlasts the first may still end by saying that the first does not answer.

**Test.** `all_hosts_are_told_if_the_first_has_no_room_for_the_ledger` in tests/cluster/test_full_disks.py.

**Cost.** None.

**Independent check.** All of three hosts ended with that cause. When room was made while they waited, the job gave the right answer.
