# A member of the ledger whose disk was put back

Raft counts on each member to remember what it has acknowledged. Take three hosts: C is down, A and B
commit, B's volume is restored from a snapshot, and A is paused. B and C are a majority. A copy is known
by its inode ([promise-check.md](promise-check.md)), but a snapshot restored in place has the same one.
`tests/cluster/test_rolled_back.py` showed B and C winning counts that had been won before.

## What can't be had

To B and C that looks exactly like a power failure after which A never came back. Whatever lets them go
on by themselves in the one case undoes commits in the other. So either they wait, or they know something
that was not on B's volume.

| Option | Why not, or why |
|---|---|
| The other hosts remember each member's progress | The one that knows is the one that is paused. |
| The workers' disks | They stay the last check. But B's went back too, and C's lag. |
| Wait for A, and go on after a timeout | A pause would then cost an answer, and not just time. |
| Every restarted member waits for all, or for a quorum without it | Sound. But once one of three hosts is dead, every later job needs an operator. |
| Replace every restarted member by a learner | Needs a quorum without it, which the start of a job never has. |
| The fourth, but only for a member that its own host can't vouch for (chosen) | The operator is needed only after a reboot of most members *and* the loss of another. |

Only the last was built.

## How it worked

This was the way up to 973ad02. [launchers-state-machine.md](launchers-state-machine.md) says what has replaced it.

The launcher follows etcd's log, and notes its end in `/dev/shm`. At the next start the member is

- **whole** if the log reaches the mark. It starts at once, so a job starts as fast as before;
- **old** if it doesn't, or if the folder is a copy. It stays down until the keeper replaces it;
- **in doubt** if there is no mark, as after a reboot.

One in doubt starts once the others have accepted a *write* without it. A read would not do: it confirms
the leader, but not that a majority holds the log. If there is no quorum without it, all voters' launchers
must answer. Even then they can't just all start, since B and C might elect each other before A is
heard. So the launchers compare their logs, and the best start, just enough for a quorum.

That takes reading etcd's log files, 70 lines. The alternative, a counter written to both the folder and the
mark, would need an `fsync` at each tick and could not rank the logs.

## What remains

- A snapshot that includes the host's memory, or one from after the launcher last looked, which is at most 20 ms
  before it was killed unless it was paused. Both pass for whole.
- Two disks that are old or lost at once, or all put back together.
- If the log's format changes, no mark is written and every member is in doubt: slow, but safe while the others
  have a quorum. Logs could no longer be ranked. Only etcd 3.4 was tried.
