# An independent check of racks, named runs, relays and sick machines

**The question.** Can [racks](racks.md), the workers' marks, [named runs](named-runs.md), [the relays](relays.md), saves within the load or [taking sick machines out](sick-machines.md)
lose a saved commit, give a wrong answer, hang, or end a job that would have finished before them? The changes were read against the promises, and each suspicion was then tried on real processes.
The machine had a load of 80 to 130 on 32 cores.

## What was found

No saved commit was lost. Reading found five faults, and each then showed on real processes. Random faults found none.

| Fault | Harm |
|---|---|
| [A finished run was done again after a restore](bugs/restored-run-is-done-twice.md) | A wrong answer |
| [A run whose last lines had failed passed for finished](bugs/failed-last-lines-pass-for-a-finished-run.md) | Exit 0 with no output |
| [A sick machine was taken out as the last of its rack](bugs/sick-machine-takes-its-rack-along.md) | Both copies in one rack |
| [A stopped sweep was refused on empty disks](bugs/stopped-sweep-is-refused-on-empty-disks.md) | It never went on |
| [Slurm's racks kept a store shut](bugs/slurms-racks-keep-a-store-shut.md) | An operator was needed where none had been |

For the first, it would also have been enough to let a start by name ignore all unsaved starts. That would have left the disks with the wrong id for a run that is resumed, so it was not built.

## What held

| Load | Faults | Result |
|---|---|---|
| Random clients whose every call is judged, in the racks aabbcc, aaabc, abaacab and baac, and on three hosts of four workers. Five jobs before the mends, and five after. | 135. A rack was destroyed 39 times: as a sync returned, at any instant, in a recovery, just after a start, or one commit after the hosts had got other racks. It missed an opening and came back with its old disks 9 times, and was cut off 5 times. Launchers that relay were paused or killed in 27 view changes. | No breach in 2,789 commits and 449,687 reads |
| The main job on six hosts, nine times | A rack of one to four hosts was destroyed, twice during the load and otherwise after it | The digests of a clean run |
| Nine sweeps of five named runs, on three or four hosts that are out of step, four with checkpoints | 63 launchers were killed, and their hosts began the sweep again | Each run was done once |
| Three or four hosts, of which one loses 8 or 15% of its packets, four times | Another was destroyed as the sick one went, or after it | The right answer, in 5 to 41 s |

Not run: the tree of relays, which takes 256 workers; a site's etcd with racks; racks with a delay between them. No healthy host was made to look sick, and the workers' marks had only their own tests.

## The fault tests that had changed

| Change | Verdict |
|---|---|
| A simulated disaster may end in a refusal for want of a quorum | Right, but weaker than it had to be: it believed the workers that they were no quorum. It now counts the sound disks too. 760 seeds pass. |
| A narrowed link explains a worker that answers no request | As strict in every run without that fault, which is new |
| A destroyed rack comes back empty if fewer than two machines would be left | As strict. One machine must not commit, and the disks are still lost. |
| Slowness may end in an abort | Weaker, as P75 now is. The machine that is named must have been struck for longer than the timeout. |
| `ASlotIsReusedUnderARead` keeps its sick machine | As strict. It would otherwise miss its race. |
| Named runs go on where tests expected a refusal | As strict: they check the answer. The refusals for runs from before 0.1.0 went with their tests. |

## What costs time, and stays

- A host that starts its sweep again beside a running job takes 10 to 15 s for each finished name, since its launcher stays for the ledger's sake. It does not catch up with runs that are shorter than that.
  If it misses the last run, it fails, and may advise `--rebuild-ledger`. It also failed when it came while the others' launchers were still ending.
- On three hosts with small syncs, a loss of 8% of one's packets was not noticed in 60 s, in three jobs. At 15% it took 17 s, 30 s and over 45 s, while the job ran at about half speed. On four hosts it took under 10 s.
