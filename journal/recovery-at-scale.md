# Starting and recovering with a thousand workers

On 100 machines, jobs on an existing store took 25 s more than their work, a list was closed without live
workers, and a partial cut cost six aborts ([scaling.md](scaling.md); for the cut, see
[partial-cuts.md](partial-cuts.md)). To see why, we ran 100 launchers of
ten workers on one host's loopback, with five real members of etcd. That host had a load of 30 to 200 from
other work, which differed between runs, so the counts say more than the seconds.

| One run each | 45b90c9 | 13145fa |
|---|---|---|
| Three short jobs in a row, s | 128 | 31 |
| From the first launcher's exit to the last, when another job follows, s | 18.8, 17.6 | 2.8, 3.7 |
| Aborts before a fault was even made | 5 | 0 |
| A member's memory after a recovery, MB | 477 to 551 | 73 to 135 |
| From stopping a machine until work resumed, s | 13.2 | 10.9 |

Later runs took 12.3 to 13.9 s for the last row, of which 4.5 to 5.1 s were the recovery itself. The rest is
noticing the silence, and the status being two seconds behind. So a single recovery is hardly faster here than
it was. What has gone is the collapse.

## The 25 seconds

I guessed at a storm of swaps at the start. It was the *end*. A member's launcher stays while any older launcher is
busy, and "older" meant started before its own workers had exited. Among 100 hosts some other always exited
first and began the script's next job, and each then waited for the other until a deadline of 15 s. The line is now
drawn when the host's last worker enters the final barrier, before which no host can finish.

## The load on etcd

- **Every commit sent the whole record,** which lists all workers, and etcd keeps 5,000 of them. Now the lists come first,
  and only what follows the first changed byte is sent ([record_split.h](../src/ledger/backends/record_split.h)). A raise is as
  small, so a recovery reads the lists once and not twice. A second record in the seam would have had to be built
  into all three ledgers; a general delta would also shrink a closing, but needs a library that nothing else does.
- **Everybody read all notices,** if a list stayed open for 7.5 s, and by then it could hardly be closed. Turns now come
  at ten a second, and a later look fetches only what is new.
- **Everybody polled,** 15 times in the first half second. Now only the first few do; the rest hear from the tree.
- **A worker that was waiting for etcd left pings unanswered,** and was accused. It now answers them for two timeouts.

A run on 100 real machines then showed one more way. Under heavy load, the members' hosts accepted twice as many
connections as others, and two members were replaced for being slow. When the root's read of the ledger is late, all leases
run short, and *every* worker read the ledger itself, gave up after 0.6 s, and shook hands anew. Now a worker does so only if
its parent is silent, and later workers give a try up to 3 s. Stopping all members three times for 5 s, under 1,000 workers:

| One run each | Connections accepted | Etcd's CPU, s | False aborts |
|---|---|---|---|
| Before | 9,273 | 35 | 2 |
| After | 1,495 | 15 | 0 |

That has not been repeated on real machines.

A recovery still takes about nine requests a worker, and 21 to 25 s of etcd's CPU on this host. That is what would
break next. One request for each host, by its launcher, would be the remedy.

## How long a list stays open

One machine can always be done without, so it gets the same 3 s as before. If workers of two or more are missing,
closing would most likely leave data unavailable, so the window grows with the job: 18 s at 1,000 workers. We did not
shorten it for a machine that has already been silent for 5 s. That would save 2 s, but after a false alarm it would
drop a live machine, whose data must then be copied.

## A slow first packet

A network may take seconds over the first packet to a peer. We imitated that for 400 hosts of one worker, by dropping
all that a host sent to a peer for 2.5 s, whenever it had sent it nothing for 30 s. With `--failure-timeout 15`, three
jobs in a row had no abort, and waited 15, 7 and 9 s for their first list. A stopped machine cost one abort, and a
recovery of 14 s. But `bench sync` took 6 s a sync, as each writes from another worker to holders that it has not met.

## The full size's script, on 8 machines

One worker of 4 GB and two threads on each, 906 million points, `--failure-timeout 15`, and the last machine destroyed in the sort:

| In a row | `job --steps 0 --keep` | `hot` | `sync` | `mixed`, on a new store | `hot` without relief |
|---|---|---|---|---|---|
| Seconds, with start and end | 273 | 7 | 17 | 228 | 3 |

The answers were right. The loss cost 37 s: 11 of work, 17 to notice it, and 9 to recover. The slowest 1% of checkouts took up
to 7 ms in the slices before it, and up to 23 ms in those after; the 14 that the abort ended had waited up to 17.5 s. Jobs after the
loss must list only the hosts that are left, or each waits out `--start-timeout`.

## Starvation

At about 170 workers a core, recovery once fed on itself ([testing-the-array.md](testing-the-array.md)). Repeated at 12f24f8:

| On cores that had other load too | Aborts |
|---|---|
| 340 workers on 2 cores, each using all the others, 110 s | 0 |
| The same, with one worker stopped for good | 1; work resumed about 20 s after the stop |
| `bench mixed`, 340 on 2 cores | 0 |
| `bench mixed`, 170 on 1 core, with one killed | 1 |

## Etcd's memory in the soak

Accelerated soaks, with no rest between epochs and a fault every 42 s, watching a member that no fault strikes:

| | Commits | MiB at about 6,500 commits | At the end |
|---|---|---|---|
| 45b90c9 | 16,568 | 67 | 82 |
| 13145fa, with `GOGC=25 GOMAXPROCS=4` (now the launcher's) | 46,533 | 48 | 60 |

It is no leak, and not the log: in the second run the collector's goal stayed at 29 to 32 MB from commit 4,400 on. Resident
memory rose in steps, of 7 and 4 MiB, when another member was replaced, and then stayed within 2 MiB for 24,000 commits and
three more replacements. Our reading is that etcd's queues for each peer, some 6 MB, are at first untouched pages, which
Go must clear when it reuses the memory for a new peer. So it is bounded, and a quarter smaller now. **But a soak whose first
replacement comes after its reference point will still show more than 10%.** The script itself reported 5.6%, as its
reference fell amid the first step; it flagged the sync's time, on a host whose load varied tenfold, and etcd's
database, at 0.1 and 0.2 MiB. The tighter heap costs etcd up to a fifth more CPU in a recovery: 23.2 and 25.5 s against
22.9 and 21.1.
