# Files that are removed, replaced or truncated under a worker

## The problem

Someone deleted a running worker's folder. The worker went on writing to the unlinked files, 25 more syncs
returned, and the loss of a second machine then lost data. A worker that came back with its manifest and an empty
blocks file counted as a copy too. Both have one cause: the store believed its own tables, and never asked whether
the files were still the ones that it had written. Writes and fsyncs report none of this.

The check has to run at every sync, also on an idle worker, so it can't read the blocks back.

## What is checked, and what was rejected

| Accident | What finds it | Rejected |
|---|---|---|
| Removed, renamed, replaced | Each name must lead to the inode that is open | The link count, which misses a rename. Inotify, which has 128 instances for each user and sees nothing on NFS. |
| Truncated | Each file must be as long as our own requests made it | |
| Truncated and extended again; holes punched | The allocated size differs from our account, in either direction. Only then are the holes listed, and a block that lies in one is read. | Failing on the allocated size alone, which ext4's extent tree and ZFS's compression change too. A marker at the end of the file, which has to move whenever the file grows. |
| An older or foreign blocks file | A random label, written to the file and to each manifest record that names new blocks | Reading the newest block: a copy is made from front to back, so its last block can be newer than its first. File times, which `touch` and our own writes change. |
| An older manifest | The pages written since the last check are read back | |

The checks run after the prepare record is durable. That makes the rule exact, and the simulator's audit holds the
system to it: damage that was done before a worker's record was durable is found before that worker votes.
Names and lengths are also checked twice in each failure timeout, so that `status` is right during a long epoch.

## A blocks file that does not match its manifest

Treating the disk as empty would take ten lines. But one truncated page would then cost a store of one copy
everything, and a disk that was 99% good could not help a second loss. Forgetting only the damaged extents has the
same fault on a smaller scale. So the store keeps its tables and calls itself *suspect*. The repair reads every block,
mends the bad ones in place from the other holder, and holds the next commit until it is done.

## What we got wrong

- At first a label page held only its label. The simulator put a foreign file under a live worker, which wrote its
  next label into that file, recorded it, and only then failed its check. After the restart the label matched, and
  the disk counted. Each label now names the one before it, and both pages must agree.
- A read of the check that failed was at first let pass, since it says nothing about the file. The simulator then followed an old
  copy with read errors, and a commit had one copy. Such a read is now tried eight times, and then fails the disk.
- An unchanged allocated size was at first taken to mean no new holes. In simulator seed 16710 (f236cc9), ten free pages had been
  punched, the worker filled them, and ten more were punched before the next check. The size was as before, and a commit had one sound copy of a block.
  Holes are now also listed after any write to a file that takes less space than we count. A restarted worker's file does, until its old holes are used or released.
- The periodic check is answered from the kernel's memory even when the disk hangs. Its answers must therefore not
  count as progress for the hang detector.

## The launcher's files

If the whole `--dir` of one host goes, restarted workers would make a new store and run the job again, without a
word. So the launcher ends the job when the ledger's folder is no longer the one that it saw. It makes its lock,
`shape.json` and `ledger.json` again if they vanish. On several hosts it stops a member of etcd whose folder is gone, so
that the member is replaced as after any lost disk.

## What is left to the checksums

A copy of the blocks file that is taken and written back in place within one epoch has the right label and no holes.
That was left to the checksums too, until [a later fix](bugs/blocks-file-copied-back-leaves-one-copy.md) took up inotify after all.
A read or the scrubber still has to find a new hole that exactly makes up for a growth of the file system's own index of the file,
or for filled holes that this index had hidden. The same goes for holes on a file system that can't list them, if the file has its old length again.
