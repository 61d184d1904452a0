# A huge input is never compared again if the hosts' copies had different times

**Found by** an independent check of resumes.

**How it showed.** Each host has its own copy of an input of 300 MB, made with `cp` or `scp`. The run is stopped, and
all copies are replaced by a file with another size, time and bytes. The same command goes on, and
exits with 0 and 203, which is neither 5 nor 500.
Promise: a run that "had other bytes in their files is refused" (docs/operations.md), and a file
above 256 MiB "must keep its size and time" (docs/troubleshooting.md).

**Cause.** `allow_own_inputs` (src/ledger/record/inputs.cc) means to excuse the copies' times, but
`let_differ` excuses the whole file for good. `differing_keys` never looks at `samples`, which
would show the change. A host that is added with another file should pass too; not run.

**Fix.** Only the time is excused: the size and the sample are always compared. And each host notes the time of its own copy at a stop, as it does for folders. After a crash, or on a new `--dir`, such copies are known only by size and sample.

**Test.** `test_huge_copies_of_different_times_are_still_compared` in `tests/cluster/test_same_inputs.py`. The script that showed the bug passes too.

**Cost.** A launcher also samples the files that it reads whole, and 16 of those past the 64th. Of large files it reads at most 1.5 GiB, whatever their size and number.

**Tried.** One digest of all the bytes of every file is simpler, and misses nothing. But each launcher then reads 3 TB at each start, on 400 hosts.
A cache by inode and ctime would not bound that: the first start has none, and sites wipe the disks between allocations.
