# The journal

One file for each decision: the problem and how we knew, the options with their numbers, what we chose,
and what we got wrong. An entry tells what was true when it was written, and its hashes lead to the
code that was measured, the losers included. [docs/architecture.md](../docs/architecture.md) says how things are now.
Most entries use words that the code has since replaced: [words.md](words.md) translates them.

| The array | The question |
|---|---|
| [protocol-shape.md](protocol-shape.md) | Coroutines or state machines, and who runs the loop |
| [ownership.md](ownership.md), [extent-size.md](extent-size.md) | Who holds a block, when that changes, and in what units |
| [claims.md](claims.md) | Refusing an overlap without a round trip for each write |
| [unreleased-writes.md](unreleased-writes.md) | Reads beside a write, and cancelling one |
| [piece-log.md](piece-log.md) | Many writers in one block |
| [small-writes.md](small-writes.md) | Writes and scatters in any order |
| [accumulate.md](accumulate.md) | Many workers adding to the same elements |
| [derived-arrays.md](derived-arrays.md) | One copy of what can be made again |
| [small-reads.md](small-reads.md) | When to fetch a part of a block, and when all of it |
| [chunks.md](chunks.md) | Python arrays that are stored in tiles |
| [pages-and-deltas.md](pages-and-deltas.md) | How a small read takes only its pages, and a small write saves only its bytes |
| [sync.md](sync.md) | A sync that costs what was changed, not what is stored |
| [page-checksums.md](page-checksums.md), [line-cache.md](line-cache.md) | A first small read that takes one page; keeping busy records of cold blocks |
| [waiting-for-ones-own-reply.md](waiting-for-ones-own-reply.md) | What a lone miss and a lone claim cost, and asking ahead |
| [cache.md](cache.md), [cache-policy.md](cache-policy.md), [pressure.md](pressure.md) | Hits without locks; what to evict; caches that are mostly pinned |
| [read-path.md](read-path.md) | What a hit and a miss cost |
| [hot-blocks.md](hot-blocks.md) | A block that a thousand workers want at once |
| [remote-blocks.md](remote-blocks.md) | Why other machines' blocks are not kept on the local disk |
| [halos.md](halos.md) | What a step fetches from other machines, and why backups go to those who read them |
| [machine-sharing.md](machine-sharing.md) | Where a cluster's cores go, and how a machine's workers act as one |
| [stealing.md](stealing.md) | Whose work an idle worker takes |
| [disk-format.md](disk-format.md), [disk-io.md](disk-io.md), [compression.md](compression.md) | Surviving a power loss at any instant, at the disk's speed |
| [io-threads.md](io-threads.md) | A data path that grows with a worker's threads |
| [huge-pages.md](huge-pages.md) | Blocks that reach the disk without a copy, and which thread works on them |
| [memory-beside-the-cache.md](memory-beside-the-cache.md) | What a worker takes beyond a small cache, and what lowered it |
| [reads-before-writes.md](reads-before-writes.md) | What the disk can do, a window for writes, and work that leaves the computing thread |
| [combining-lock.md](combining-lock.md) | Why those threads still waited, and their memory |
| [fewer-packets.md](fewer-packets.md) | What a packet costs between hosts, and how bursts, windows and handshakes save them |
| [runs-of-blocks.md](runs-of-blocks.md) | Reading a burst of blocks at once, quicker tags, and a big worker's connections |
| [datagrams.md](datagrams.md) | Small reads without connections |
| [transport.md](transport.md), [wake-ups.md](wake-ups.md) | Sockets, and what moving a block costs in CPU |

| Failures | The question |
|---|---|
| [ledger.md](ledger.md) | One record on one host or many, and who looks after etcd |
| [launchers-state-machine.md](launchers-state-machine.md) | The launchers' care of etcd, rewritten as one simulated state machine |
| [old-disks.md](old-disks.md) | A member of etcd whose disk was put back |
| [rebuilding-the-ledger.md](rebuilding-the-ledger.md) | A way out when the ledger is lost |
| [three-losses.md](three-losses.md) | The main job with three hosts lost in turn, and the other marks of failures |
| [draining.md](draining.md) | Taking hosts out of a job with no abort |
| [reopening.md](reopening.md) | Making a new ledger from the workers' disks alone |
| [benchmarks-0.1.md](benchmarks-0.1.md) | Every mark on one host, and the comparisons with other systems, before the release of 0.2 |
| [main-job-0.2.md](main-job-0.2.md) | What the new kernels gained in the whole job |
| [opening.md](opening.md) | Rules for opening a store at every start, with racks, drains and leases |
| [openings-never-guess.md](openings-never-guess.md) | Which failures can still begin a second store or hide a commit, and what refusing the others costs |
| [retiring-the-sites-etcd.md](retiring-the-sites-etcd.md) | Why `--etcd` was removed |
| [oracles-of-openings.md](oracles-of-openings.md) | What the simulators and models check of an opening, and what they miss |
| [placement-by-room.md](placement-by-room.md) | Who may take a copy when disks differ in size |
| [racks.md](racks.md) | Where copies, confirmations and etcd's members go, so that a rack may be lost |
| [named-runs.md](named-runs.md) | What a finished run does when it is repeated, and how many a store remembers |
| [heads.md](heads.md) | Which store carries a run on |
| [going-back.md](going-back.md) | Going back to a checkpoint in a running job |
| [end-of-a-run.md](end-of-a-run.md) | When a run has succeeded, and what follows a loss in its last lines |
| [what-a-run-has-used.md](what-a-run-has-used.md) | How a resume knows that its code, files, folders and outputs are still the run's |
| [full-disks.md](full-disks.md) | Outlasting a disk that fills while the others have room |
| [even-disks.md](even-disks.md) | Keeping the disks even, far below their quotas |
| [slowest-requests.md](slowest-requests.md) | The slowest checkouts while a machine fails |
| [sick-machines.md](sick-machines.md) | Telling a sick machine from a busy one, and taking it out |
| [taking-a-machine-out.md](taking-a-machine-out.md) | The least rule that drops a lossy host, in place of the judge |
| [starved-machines.md](starved-machines.md) | How long to wait for a silent machine, and what slow machines cost a sync |
| [what-the-job-waits-for.md](what-the-job-waits-for.md) | Naming the one machine and part that hold up 400 |
| [live-folders.md](live-folders.md) | Files that are removed, replaced or truncated under a worker |
| [short-sync.md](short-sync.md) | Fewer fsyncs and round trips in a sync |
| [growth-of-a-sync.md](growth-of-a-sync.md) | Why a sync takes longer on 100 machines than on 8, and a commit that a few machines confirm for all |
| [relays.md](relays.md) | One registration for each host, and lists of members that come down a tree |
| [reach-of-the-ledger.md](reach-of-the-ledger.md) | Finding a host that is cut off from the ledger, without a read by every host in every sync |
| [scrubbing.md](scrubbing.md) | Finding damage before the other copy is needed |
| [launcher.md](launcher.md) | Starting, restarting and ending workers |
| [recovery-at-scale.md](recovery-at-scale.md) | Starting and recovering with a thousand workers |
| [cheap-failures.md](cheap-failures.md) | What a lost machine costs, and what a recovery keeps |
| [early-suspicion.md](early-suspicion.md) | Giving a silent machine up in under a second, without thrashing on busy networks |
| [saving-by-time.md](saving-by-time.md) | Keeping little work at stake, without paying for barriers |
| [overlapping-saves.md](overlapping-saves.md) | Computing on through saves and failures, and one rule for when to save |
| [endless-retries.md](endless-retries.md) | Failures that come back in every attempt; late starters |
| [attempts.md](attempts.md) | Keeping an aborted attempt's work out of the retry |
| [one-loop.md](one-loop.md) | How a phase knows that every item of a share was finished |
| [partial-cuts.md](partial-cuts.md) | Whom to leave out when only some links fail |

| The trees | The question |
|---|---|
| [baseline.md](baseline.md) | What the main job took at first, and where the time went |
| [trees-shape.md](trees-shape.md), [trees-layout.md](trees-layout.md) | How space is cut, and where the nodes lie |
| [first-sort.md](first-sort.md), [delivered-runs.md](delivered-runs.md), [load-at-scale.md](load-at-scale.md), [trees-passes.md](trees-passes.md) | Sorting out of core in the fewest passes |
| [large-stores.md](large-stores.md) | The map and the sort's directory from 3 to 96 TB |
| [step-waits.md](step-waits.md) | What a step does besides forces: its waits, its arrivals and its bytes |
| [step-reads.md](step-reads.md) | Where the main job's bytes go, and who takes which bucket |
| [main-job-check.md](main-job-check.md) | An independent check of derived arrays and of the faster main job, under faults |
| [one-pass.md](one-pass.md) | Kicking, sorting and writing a bucket in one go, and the two arrays of the points |
| [sort-capacity.md](sort-capacity.md) | Sorting with millions of buckets |
| [results-by-row.md](results-by-row.md) | From a sweep's results to a file in the input's order |
| [less-computing.md](less-computing.md) | A search in float32, a higher tolerance for the forces, and fewer waits for their sources |
| [load-and-sort-waits.md](load-and-sort-waits.md) | The load and the sort wait only for the disk; fewer reads, faster routing and sorting, and the commands from file to file |
| [search-and-sort-kernels.md](search-and-sort-kernels.md) | A sixth off the search, a quarter off the sort, a faster codec, and many ideas that gained nothing |
| [gravity-kernels.md](gravity-kernels.md), [gravity-errors.md](gravity-errors.md), [gravity-measured.md](gravity-measured.md), [gravity-out-of-core.md](gravity-out-of-core.md) | The walk's speed, its error, and its waits |
| [gravity-sources-in-lanes.md](gravity-sources-in-lanes.md) | Sources in the lanes of the walk, and what else was tried to speed it up |
| [gravity-reference.md](gravity-reference.md) | The cost of measuring the error, of repeated positions, and of a step on a mesh |
| [gravity-sample.md](gravity-sample.md), [gravity-arithmetic.md](gravity-arithmetic.md) | Why the sample is not pooled; the roofline of the solver with AVX2, and what did not get nearer |
| [compute-thread.md](compute-thread.md) | Where a step's compute thread spends its time, and the changes that did not shorten it |
| [kernels-check.md](kernels-check.md) | An independent check of the faster gravity, search and codec |
| [gravity-periodic.md](gravity-periodic.md), [gravity-softening.md](gravity-softening.md) | Multipoles or a mesh in a periodic box; the spline, and a length for each kind |
| [searches.md](searches.md) | Periodic searches, pair counts, matches, groups and saved trees |
| [scaling.md](scaling.md) | What broke between 8 machines and 400 |
| [scaling-0.2.md](scaling-0.2.md) | Where the main job's time goes on separate machines now |
| [where-the-time-goes.md](where-the-time-goes.md) | When the machines finish each phase, and why the last ones are last |
| [full-size.md](full-size.md) | Where the time goes at 3 TB on 400 machines |
| [waits-at-size.md](waits-at-size.md) | What the job waits for between its loops, on 100 machines |
| [solver-0.4.md](solver-0.4.md) | What a step waits for, and the solver's last few percent |
| [queues-and-moves.md](queues-and-moves.md) | How one slow connection or replica delays only the bytes that must pass through it |
| [weights.md](weights.md) | How slow machines get less without a verdict, and without herds |
| [pace.md](pace.md) | Which items a slow worker begins or gives up, and how often 400 machines save |
| [tls-at-scale.md](tls-at-scale.md) | What encryption costs among hundreds of hosts |
| [main-job-0.4.md](main-job-0.4.md) | The main job against 0.3.0, and what stands in the way |
| [one-copy.md](one-copy.md) | A load and a first sort without second copies, and what a loss then costs |
| [small-caches.md](small-caches.md), [encoded-cache.md](encoded-cache.md) | Why small caches thrashed in a step; why cached blocks are not kept compressed |
| [cost-of-a-block.md](cost-of-a-block.md) | Where the CPU time that is not science goes, and why a worker of 16 threads is slow |
| [leaner-gravity.md](leaner-gravity.md), [search-by-leaf.md](search-by-leaf.md) | Quicker gravity at the same error; searching for one leaf of queries at a time |
| [force-logs.md](force-logs.md) | Whether a step should save a log of its forces in place of a second copy |
| [small-workers.md](small-workers.md) | The solver's bound on memory, what small buckets cost, and the end of a pass |

| For users | The question |
|---|---|
| [python.md](python.md), [files.md](files.md) | Views that can't dangle; imports and exports that are all or nothing |
| [defaults.md](defaults.md) | What `knn` and `nbody` take of a host when nobody says |
| [units-and-headers.md](units-and-headers.md) | Reading a file as its author meant it, or refusing it |
| [unseen-in-inputs.md](unseen-in-inputs.md) | Which mistakes in an input no reader can see |
| [long-runs.md](long-runs.md) | Steps without end: truncating the saved phases, snapshots, resuming, and quick small steps |
| [individual-steps.md](individual-steps.md) | A time step for each body: split steps, in memory and out of core |
| [cheap-steps.md](cheap-steps.md), [growing-mode-steps.md](growing-mode-steps.md) | Choosing a step cheaply; longer steps with exact linear growth |
| [resident-runs.md](resident-runs.md) | Keeping a small run in memory, and saving it by time without changing a bit |
| [time-left.md](time-left.md), [kinds-apart.md](kinds-apart.md) | Estimating a run whose steps shrink; two softening lengths for little more than one |
| [small-kicks.md](small-kicks.md) | Velocities in float64, in a point that has room for float32 |
| [comoving-steps.md](comoving-steps.md) | Choosing the step, drifting round a box, and following an expanding universe |
| [snapshots.md](snapshots.md) | Snapshots in and out, and the columns that a run does not change |
| [catalogues.md](catalogues.md) | Bad rows, masses in grams, and compressed files |
| [parquet.md](parquet.md) | Using Arrow beside the system's libraries, and one Parquet file from many writers |
| [meshes.md](meshes.md) | A transform, a deposit and initial conditions out of core |
| [haloes.md](haloes.md), [joins.md](joins.md) | Centres and spheres of haloes that exceed the cache; kept and carried columns |
| [notebooks.md](notebooks.md) | Science calls from Python that use all cores and can be interrupted |
| [small-calls.md](small-calls.md) | Searches in the caller's process, and a tree that is built once |
| [checkpoints.md](checkpoints.md) | Writing checkpoints while the program runs, and restoring one onto other hosts |
| [checkpoints-check.md](checkpoints-check.md) | An independent check of checkpoints and their readers |
| [checkpoint-format.md](checkpoint-format.md) | Checkpoints that need no locks, and reading them without a job |
| [observability.md](observability.md) | Seeing a job without slowing it |
| [new-user.md](new-user.md) | What tripped someone who followed the README |

| Checking | The question |
|---|---|
| [simulator.md](simulator.md) | Finding protocol bugs by seed |
| [simulating-the-replay.md](simulating-the-replay.md) | Bringing the replay of phases within the simulator's reach, and asserting the invariants |
| [testing-the-array.md](testing-the-array.md), [running-the-tests.md](running-the-tests.md) | Tests on real processes, and keeping them quick |
| [promise-check.md](promise-check.md), [outside-check.md](outside-check.md) | Holding records of real jobs against the promises; and the same from the documents alone |
| [bugs/](bugs) | One file for each bug that was found by reading and by users' accidents: how it showed, its cause, its fix, its test and its cost |
| [leads/](leads) | What was seen once, or only read, and turned out to be no bug. [Some are still open](leads/open.md). |
| [bugs-check.md](bugs-check.md), [bugs-cost.md](bugs-cost.md) | The check of the promises before and after those fixes, and what they cost together |
| [racks-check.md](racks-check.md) | An independent check of racks, named runs, relays and sick machines |
| [checks-0.1.md](checks-0.1.md) | What the checks of the promises ran and counted, up to 0.1.0 |
| [checks-0.2.md](checks-0.2.md) | The same check of version 0.2, with the old stores and the changed fault tests |
| [check-of-syncs-and-drains.md](check-of-syncs-and-drains.md) | A check of the shorter sync, early suspicion and drains, and of the fault tests that changed with them |
| [check-of-deltas-and-steps.md](check-of-deltas-and-steps.md) | An independent check of deltas, accumulating and individual steps |
| [promises-at-ac2ff59.md](promises-at-ac2ff59.md), [contradictions.md](contradictions.md) | Where the documents promised less than was asked, or disagreed |
| [checks-0.3.md](checks-0.3.md) | What the checks ran and counted after 0.2.0 |
| [checks-0.4-stores.md](checks-0.4-stores.md), [checks-0.4-runs.md](checks-0.4-runs.md), [checks-0.4-inputs.md](checks-0.4-inputs.md) | Independent checks of the fixes after 0.3.0, and of the fault tests that changed with them |
| [check-of-slow-machines.md](check-of-slow-machines.md) | An independent check of resent and moved writes, of one copy, and of runs in memory |
| [check-of-pages-and-going-back.md](check-of-pages-and-going-back.md), [review-of-changed-tests.md](review-of-changed-tests.md) | An independent check of disk format 6 and of going back; which fault tests changed, and how |
| [unmerged/](unmerged/README.md) | Work that is not in the product, and why |
| [soak.md](soak.md) | What grows in two hours |
| [review.md](review.md), [read-through.md](read-through.md) | What reading the code found, and how it was reshaped |
| [layout.md](layout.md) | Layers that a listing shows, a library for each use, and a log with levels |
| [words.md](words.md) | The private words that were replaced, and what they are now |
