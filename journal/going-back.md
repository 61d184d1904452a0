# Going back to a checkpoint in a running job

**The problem.** Two machines that are lost at once take both copies of something in 7% of the pairs of 400 machines, and in all of them during the sort. The job then ended,
and an operator had to start it again in a new `--dir`, with `--abandon-store`. `--may-go-back` does that by itself. It gives up saved epochs on purpose, so the model came first.

## The choice

| Option | Why not, or why |
|---|---|
| Restore into the same store, by one commit of the same ledger | No new ledger is needed. But epochs would fall within a ledger, which every disk and invariant relies on, and old disks would have the live store's id. |
| Swap the ledger's record for a new store's | It keeps etcd. But launchers learn a ledger's store only when they join it, and hosts that are away would still need the folder. |
| **A closed head that gives the store up, and then an ordinary new store** | A closed head already means "the last checkpoint has all that counts". The restore, the setting aside and the choice between two new stores are the old ones. Whatever dies on the way, any later start finishes it. |

The root of a blocked generation waits `--unavailable-timeout`, and reads the last head. It then hears from all members, who are a quorum, lets go of its head in the ledger, and adds the next head.
That is the order in which a job takes and closes a head, for the same reasons. Later heads carry the list of stores that were given up, so a host that returns days later knows its disks.

Launchers look at the head once a second, and only while their workers are not at work. No message tells them, so a host that was cut off or paused learns in the same way as the others.
The new store needs most of the survivors. That is not for safety, which the next head gives, but so that two hosts which are cut off can't take the run from ten.

A block that is corrupt in both places is found in the middle of an epoch. Its generation ends with that cause, and the next one is blocked unless a worker has joined. So there is one path, and one wait.

## The ledger's voters

Only a live ledger may decide. Of the triples of ten hosts, 8% hold three of five voters, and the first three hosts always do.

| Option | Judgement |
|---|---|
| Let a majority of the hosts decide by the head alone | In a partition, hosts that merely can't open the store would give up what a running job saves. The model loses a commit in three steps. |
| **Seven voters, from seven hosts up, only with the option** | Any three hosts may go. Four that hold a majority still stop the job, which erases nothing and prints the command with `--abandon-store`. |

## The model

tests/model/heads.py gives every host the option, and lets any job find that it lacks data, with any hosts silent and no job dying. A root may pause between any two of its steps.
No commit may return that the message has not named, and a store that is given up may never commit again. The rule holds in 550,020 states, and in 4,962,059 if a disk may also be wiped or put back. Six variants fail:

| Variant | How |
|---|---|
| No quorum, or the quorum is asked before the head is read | A job that was cut off gives up the store of a later opening. |
| The ledger keeps its head | The lost hosts return, and the job commits while its paused root is about to add the head. |
| The head is overwritten | The same, although the job has taken a new head. |
| The head names the old store | That store opens again, and passes for the live one. |
| Hosts that can't open the store go back | Both sides of a partition commit. |

The launchers' simulator runs the real state machine through two and three lost voters, a further fault on the way, returning disks and a partition. It has four planted bugs.
Its first run showed that a look at the head must not share a task with the polls of silent hosts: one launcher took 90 s to hear of it.

## The marks

`tests/promises/time_checkpoints.py` runs the main job on 12 pretend hosts, with 5.7 million points. Each row is one run, on a machine with a load of 30 to 300 from other work.

| | Clean | With faults | |
|---|---|---|---|
| 2 and then 3 voters of etcd are destroyed at once; `--unavailable-timeout 20` | 121 s | 236 s, with the same digests | It went back 24.5 and 29.2 s after the losses. |
| The same with another seed | 185 s | 299 s, with the same digests | 24.4 and 29.4 s |
| One host is wiped or restarted every 20 s, and a checkpoint is due every 30 | 102 s | 106 s, with the same digests | Each checkpoint was saved within 3.4 s of being due. |

Those checkpoints are too short to meet a fault often. With a folder in which each file takes 14 s, two of four were interrupted, and all were saved within 26 s of being due. That run's digests were not compared.
With 22 s, which is longer than passes between two faults, [none ends](bugs/frequent-faults-starve-a-checkpoint.md).

**Not covered,** by reading: if the new ledger is lost before the restore has committed, its opening waits for every listed host, as for any store without a commit. The job then ends, and erases nothing.

## Room and outputs

The old store is freed by the workers, since only together can they read 3 TB in reasonable time. A disk is short if it can't hold one and a half times the old store, or twice the new one.
Before a restore that takes a reading of the whole checkpoint. After it, the restore itself has checked every byte.

Each file that the library names is logged beside the checkpoints. One that was begun before the checkpoint must stay, since the restored run expects either its partial file or the finished one.
Files that a program writes by itself are not known: the watch of named folders keeps only hashes, and only for folders that were not empty.
