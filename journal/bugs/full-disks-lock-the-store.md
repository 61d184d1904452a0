# A job on several hosts that filled its disks killed the ledger

**How it showed.** The hosts' ext4 disks were smaller than `--disk`, and a job wrote more than fits. etcd died with "no space left on device".
From then on `drop`, `export`, `ls` and `verify` all ended with "there is no ledger to use", and advised `--rebuild-ledger`.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Nothing kept room for etcd, whose folder is on the workers' disk. Only workers could free space, and they start after the ledger.

**Fix.** Workers stop short of the last free blocks, and give back a failed epoch's space, as
[on one host](full-disk-on-one-host-locks-the-store.md). What they leave is enough for a new member of etcd. The launcher's reserve serves
etcd too, on disks that other programs fill. A member that stops for lack of space is started again, and no longer erased as damaged. Its
spare log file is removed first, since it makes a new one. A launcher whose disk is full says so, in place of the advice to rebuild.

**Test.** `tests/cluster/test_full_disks.py`, on ext4 and XFS: the cases with three hosts.

**Cost.** As on one host. A user's quota on the file system has [its own fix](users-quota-locks-the-store.md).

**Independent check.** Another program filled the disks of one, two or all hosts of running jobs, while workers and members of etcd were killed. No
commit was lost. One job [did not tell every host why it ended](full-disk-is-named-on-one-host-only.md).
