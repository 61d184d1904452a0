# Going from 8 machines to 400

The figures are in docs/scaling.md and in scaling/results.jsonl. This is what each step showed.

## 8 machines: the sort fetched whole blocks for small pieces

The first run took 53 s to sort, and fetched 2.5 times the points. `get_scattered` sends only the
bytes that are wanted, while the holder still reads the whole block from its disk, which is ten times
faster than the network. In full runs before and after, the sort went from 55.6 s to 43.6 s.

## 100 machines: three hot spots, one behind the other

1. **Askers that came back.** The first gravity step had not ended after 140 s, when we stopped it. One
   machine was sending 218 MB/s and receiving 21, while the median machine was 42% busy. It owned the top
   of the tree. We had ruled that a worker who asks for a block *again* is served directly, because its
   fellows have probably evicted it too. That is true of eight workers and false of a thousand: among so
   many, somebody always has it. Now askers are forgotten after 10 s, and those who come back are
   redirected like the others (21996ce). The step took 93 s.
2. **Warm regions.** Three other machines then sent 144 to 216 MB/s, and those that we sampled besides
   under 20. No one block of theirs was hot; we take them to have held the heaviest halos, which everyone
   opens. A machine's backups are spread over many others, so a worker now asks the backup when the
   owner's machine answers more than twice as slowly (20c1d95). In a sample of all machines afterwards,
   they sent 47 to 157 MB/s and none was more than 12% idle. **It is not shown to be faster:** that run
   was on other machines, and its steps took 104 and 94 s.
3. **The sheer volume,** 1,060 GB a step for 230 GB of points, is what is left. Half of a worker's time is
   waiting for reads. To try next: keeping evicted remote blocks on the local disk, which a count on one
   host says would save 45% of the fetches between machines; one fetch for each machine; and sending a
   source's 16 useful bytes, not its 64.

## Aborts with nobody lost

Three times in two runs of about ten minutes, one worker found one other silent for 5 s. None was a
neighbour in the tree. We do not know whether a link was really down or a new connection's first packets
were lost, but with a million pairs either will happen. A dead machine is found by its tree neighbours
anyway, so other links now get three timeouts in a job of more than 16 machines (f423312). One run of the main
job on 98 machines since then had no abort.

## A real partial cut

One machine came up unable to reach about a third of the others. The job aborted six times, in 65 s,
before it excluded that machine. As we read the logs, its first three quarrels were all with the same
neighbour, and of two equal sides the wrong one went first. An excluded machine returns after 40 s at
most, and then costs three more aborts, so an operator should still take it out.

## Smaller things

What was done about these is in [recovery-at-scale.md](recovery-at-scale.md), and about the cut above in
[partial-cuts.md](partial-cuts.md).

- Under random faults on 98 machines, two machines that had been cut off rejoined, and then were part of
  three more aborts, each after 15 s of silence on one link. One epoch took over a minute. We did not find
  out whether those links were still down.
- After the destroyed machine, the list was closed without some workers that were alive. The job found data
  unavailable, let them in, and went on 5 s later. The window for registering does not grow with the job.
- A second job with a new folder, started straight after the first, adopted the first one's ledger from
  launchers that were still ending. That stopped the rehearsal of `mixed`, `sync` and `hot` with 4 GB
  caches. It is mended (journal/ledger.md), but that rehearsal has not been repeated.
- Hosts with different builds are not told apart unless their protocol versions differ.

## 100 machines again: from 516 s to 238

Above, we blamed the volume of gravity's fetches on the number of regions, and proposed to cache or shrink
them. **That was wrong.** The median planes had sliced the halos into sheets, so a point's near field no longer fitted
in the cache. Both cures that we had proposed were built, and neither shortened the job (remote-blocks.md).

| Seconds | before | after | What did it |
|---|---|---|---|
| load and first sort | 119 | 66 | first-sort.md, compression.md |
| neighbours | 32 | 23 | trees-shape.md, cache-policy.md |
| gravity, three steps | 258 | 111 | trees-shape.md |
| two sorts and the drift | 108 | 39 | trees-passes.md, compression.md |

These changes were made side by side and not timed apart at this size, and the two runs were on different VMs.
The smaller things above are mended in recovery-at-scale.md.

- **A gain that cost elsewhere.** The tree for hot blocks took `mixed` under its mark, which only a thousand
  workers showed (hot-blocks.md).
- **A check that we spoiled.** Of a first run under faults on 99 machines, one host's records were not collected
  before the machines were released. The checker needs them all, and said so: that run shows only that the other hosts
  ended well. docs/scaling.md reports the next one.

## 400 machines

The load, the sort and the search ran at the first attempt, in about the time of their rehearsal on 8 machines
(docs/scaling.md). Two fears were unfounded: the sort's single level, in which everyone reads from everyone, did
not suffer as it had among 1,000 small workers; and first packets were not slow enough to matter.

Our script did fail. It decided on a second, longer `bench sync` from a line that only the first host prints. That
host started it alone, while the others emptied their folders for `mixed`. It waited, and said that there was no ledger, which
was right. But when it then came to `mixed` too, **the others, who had waited for over two minutes, had not
started 40 s later.** We started all of them again. They would never have started: they had adopted the old
store's ledger on the first host's word, and it then adopted it on theirs. That is
[mended](ledger.md#what-went-wrong), and has been tried with 400 launchers on one machine, but not on 400 machines.
