# The ledger: one record, on one host and on many

A sync should take under 10 ms, and holds one swap of the ledger. The ledger must also outlive the
machines that it is kept on. We wrote no consensus protocol: one host has renames, and several have
etcd. All times here are from a shared 32-core VM with far more runnable threads than cores (load
averages of 60 to 1,200), so they are upper bounds.

## One host: a rename, and no lock

A worker can be paused at any instruction, and the others must go on. That rules out `flock` and
SQLite. Linking a file to the name `record-N+1` would be a swap with no lock, but only while old
names are kept: once they are tidied away, a writer that slept for long enough links its name again
and believes that it won. So a swap renames the *old head*, whose name holds a random number and
never recurs. The first head arrives by renaming its whole folder, which succeeds only once.

| A swap of 2 KB, alternating, 300 each | median |
|---|---|
| sync the record, rename, sync the folder | 1.41 ms |
| the same, with a sync of the folder before the rename (chosen) | 1.82 ms |

The first relies on ext4 making a new file's name durable with its bytes. POSIX doesn't promise
that, and a head that points at nothing loses the store, so we pay the 0.4 ms. A poll by a worker
that knows the version is one `stat` of the head. Old records are removed after the answer is given.

## Several hosts: a client that lives in every worker

The client is OpenSSL and Beast's parser under our own coroutines, on the worker's loop. libcurl
was not tried: it would need a thread or a second event loop, and loads dozens of libraries into
each of a thousand processes. A process that only uses the etcd ledger peaks at 9 MiB.

etcd holds a request that it has passed to a dead leader for seven seconds. So a try lasts 0.6 s,
and then moves to the next member. A swap is sent once, and an idle connection is checked first,
lest a server's restart turn into an unknown outcome. A read is a transaction that compares the
version, so the record travels only when it has changed.

## Who looks after etcd

From here on this page describes the first design, up to 973ad02.
[launchers-state-machine.md](launchers-state-machine.md) says what has replaced it.

The launcher beside etcd's leader is the *keeper*, so there is no second election. It changes the
list of members and writes one key, the bulletin. Every other launcher reads the bulletin, and starts
or erases its own member. Nobody sends anybody a command. A new ledger is one member that grows by
the very steps that replace a lost one, so the rare path runs at the start of every new store.

Workers learn whether there is slack from the bulletin too. Probing the members themselves would be
fresher, but a root that is cut off from one healthy member would wait for ever. The bulletin bears
its raft term, so one that a lost leader's keeper wrote doesn't count.

The longest gap between swaps when the leader's whole host fails, with a failure timeout of 5 s, and
swaps waiting for slack as commits do. Three runs each:

| Hosts | killed | paused |
|---|---|---|
| 3: an election, and no host to replace it on | 1.2 to 2.0 s | 3.3 to 4.1 s |
| 4: the member is also replaced | 7.4 to 7.9 s | 9.5 to 10.3 s |

A pause costs two seconds more, because the keeper waits a second for the member and another for its
launcher. The job redoes its phase meanwhile; only the next commit waits. (Since these runs, silence
counts from the end of the first failed probe, which should add up to a second to a pause.)

The keeper also compacts etcd's history every 100 revisions. One member, swapped without a pause:

| Record | Swaps | Database | Whole folder | etcd's memory |
|---|---|---|---|---|
| 2 KB | 1,000 | 1 MiB | 123 MiB | 40 MiB |
| 2 KB | 20,000 | 1 MiB | 123 MiB | 62 MiB |
| 100 KB | 1,000 | 13 MiB | 196 MiB | 260 MiB |
| 100 KB | 5,000 | 13 MiB | 258 MiB | 1,080 MiB |
| 100 KB | 9,800 | 13 MiB | 258 MiB | not read |

The disk stays flat. The memory goes with the record's size, because etcd 3.4 keeps its last 5,000
log entries for followers, and has no option for that. So a commit now sends only the record's
end ([recovery-at-scale.md](recovery-at-scale.md)).

## What went wrong

- **A wiped majority made a second ledger.** Two wiped hosts had heard of the store from the third.
  Under load a later survey got no answer from it, as far as the logs show, so "most answer and none
  has a store" came true. Now a host that has once heard of a store adopts it for good, and a founder
  waits at least 10 s for the last host.
- **A stray folder can hold a working ledger**, of one member, at the very address where the other
  hosts expect theirs. Its launcher now asks other hosts before it starts workers, and workers check
  etcd's cluster id in every answer.
- **400 hosts never started.** Launchers asked the first eight hosts, and all hosts if those were
  silent. Once the eight were slow, that was 160,000 handshakes a round, each given up after a second;
  after 75 s the first host had an answer from none. Asking three hosts each was not enough either,
  while the founder wanted all 400 answers in one round and clients of etcd dropped handshakes after
  0.6 s. Now the founder asks only those it has not heard from, and tries lengthen until one
  succeeds. 400 launchers on this one overloaded host start their workers after 13.5 to 14.3 s. With
  3 or 4 the first swap comes after 1.8 to 3.7 s.
- **The next job took the last job's ledger.** On 7 real hosts a script ran two jobs in a row, the
  second on a new folder. One host began the second while the others' launchers still lingered,
  adopted their ledger for good, and passed it on. The new store then waited for ever for members that
  it didn't have. (On a folder that had a store, the test got "is of another store" instead.) To
  ignore lingering launchers is not enough: a host hears of the end a little after another has gone,
  and an ignored host doesn't stop a second ledger. The path of `--dir` is no guide, as it may differ
  by host or be absent. Now a launcher that started its workers before the asker was started must
  work on for a second, with none of its job saying that it is over; and until that host's next
  launcher answers, nobody founds (`elders.h`). A wiped or added host joins a
  running job a second later for it.
- **400 hosts waited for a ledger that nobody had.** One host still had the last job's store, and the
  others, with empty folders, rightly adopted its ledger. Then that folder was emptied too, and its
  host adopted the same ledger from the others. Only the number was left, and since it was on every
  disk, starting them all again did not help. We had suspected the elders, who had no part in it. To
  forget a ledger after a time would bring back the first failure of this list. So it is forgotten
  only when *every* listed host, and every host named as a member's, says that it has no data and no member, and
  has found no ledger usable: founding is then just what empty folders would have led to
  (`ledger_search.h`). With 400 launchers on one busy machine, all workers
  ran 18 s after the late host came (one run). Besides, a launcher used to say nothing until it gave up.
  Now it says what it waits for after 10 s, and whenever the wait has doubled.
- **A host whose link had only been down stayed without a member.** A host on which a learner came to
  nothing was barred for five minutes, so that commits need not wait for it again and again. After a
  cut of 25 s from etcd's ports, three machines thus committed on two members, without a word, and the
  next cut stopped the job. Lifting the bar when that host reaches the ledger again would miss a cut of
  the peer port alone. Now it gets a learner *on trial* at once: commits don't wait while that is
  silent, it is promoted as soon as it answers, and the keeper warns. It voted 0.6 to 1.7 s after
  the cut was healed (six runs). A second fault before that still finds two members, and the independent check's next came after 0.75 s. To keep that host's workers out meanwhile would make the promise
  true in words, and the ledger no safer. So there is now a [way to rebuild it](rebuilding-the-ledger.md).
- **A flood that had ended.** We had documented that a stranger's idle connections stall etcd "for as long as
  they are held", without trying it. In fact a member that has once run out of descriptors never accepts on its
  peer port again, and says nothing; its old connections keep the job going until the next fault. Each launcher
  now tries its member's ports afresh, and restarts one that takes clients but no peers. At first it spared one that
  took neither, as merely starved. A review showed that a member which is flooded again before its first
  election is just that, for good; so it is restarted too, after 24 s.
- **Workers that were back before their member.** Three fixes (promise-check.md) had each closed such a window
  by telling the keeper sooner, and one was left when a third host joined. But the root *knows* how many machines are
  committing. Now it waits whenever there are three and the ledger knows of two, for up to 20 s. Waiting for
  ever would let one host that can't run etcd stop the job. The first version still missed the third host that joins:
  a ledger on two hosts has one member, and its keeper wants no host. An independent check found that.
- **A reboot everywhere in a ledger's first second could stop the next start.** The founder gave up its
  draft for a new one, at the same address. Its keeper, in the middle of a round, went on there and wrote the old
  number in the new bulletin, which then nobody believed. Now a keeper ends with its ledger. More rarely, the
  others adopted the old draft just as its founder erased it. Now a draft that shows signs of life is kept, and
  one that is erased all the same counts as vanished. With ten such jobs at a time on one core, 10 starts of 60
  had failed in the first way, and one seemingly in the second. Without that crowding, none of 11 did.

## Limits

- A launcher with an empty folder joins any job that goes on running on its hosts, with its port and
  secret: that is how a host is added. Two jobs at once need two values of `--port`.
- A vanished ledger is not forgotten while any host is silent, by a launcher that has found it usable, or
  in the site's etcd. Empty every folder then, and start all launchers again.
- What keeps an old member from voting is in [old-disks.md](old-disks.md).
- One of the first eight hosts must be up to found a ledger; with the site's etcd, the very first.
- We never compact the site's etcd, since that would cut its other users' history too.
