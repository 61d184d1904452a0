# An independent review of the changed tests

A fault test may be replaced only if it was wrong, by one as strict, and the change needs a check by another than its author. This is that check, for 075644ba to 5a9f7dcd, and for some files of ab837e44 to 075644ba.
It was made by reading, except where a run is named. No eased test hides a loss of saved data. Two bugs of the classes L and W were closed with a part still open.

## Tests, models and oracles since 075644ba

| Change | Verdict | Was the old one wrong? |
|---|---|---|
| `has_lost_quorum` counts a rotten manifest, and skips drained machines | Eased, rightly | Yes. The promise needs a quorum of the last commit's machines. The excuse still needs a disaster, two lost machines, the oracle's own count and an error to the program. Like `lost_disks`, the flag is never cleared, so a machine that has healed still counts. |
| The launchers' stand-in root, `is_overtaken` | Eased, rightly | Yes. A real root that was overtaken has lost its view change, and the workers' simulator covers that race. Of seven planted bugs near it, six are caught by seed 13. `launcher-tentative-ledger-is-used` is not caught, [as before](checks-0.4-stores.md). |
| The same simulator's checks of promises and given-up stores | Stricter | |
| The workload's announced writes | Stricter | No. It takes half of the large prefetches and moves every seed, so an old seed that now passes shows nothing. |
| ending.pml | Stricter | Yes. `early_deaths` excused a real bug. It has a new assertion, and three more planted bugs. |
| heads.py | As strict, with seven new variants | In those no disk fails, except with `--deep`. |
| test_run_end.py: three tests with `size = 3` | The tests are as strict. The promise is narrower. | Partly. The old programs wrote only after `leave`, and their answers were right. Nothing tells them from one that writes earlier and leaves a wrong part, so they now fail, which `test_so_does_a_kept_rank_beside_the_new_size` asserts. |
| The same file's renamed test | The same | It asserted that only the last answer counts, which was the bug. `test_a_kept_rank_is_not_hidden_by_a_later_question` has the old order of questions. |
| Two folder tests append to their own log | Eased | No, the behaviour has changed. A wrong answer is gone, and in its place an append to an older file refuses a resume, and a worker's restart. That is tested, and is a known bug. |
| `TakeNoMoreRoomAfterAnInterruption` counts bytes | Slightly eased | Yes, since two attempts may now share a checkpoint. Its limit is 6.25 extents and the measured peak 5.26. So it catches a second copy, but not one stray small file. |
| tests/cluster/slurm.py copies the hook | As strict | It follows the new layout of an installation. |
| The planted bugs' new contexts, and run.sh | As strict | All of them apply. A launcher's bug may now be caught by a directed test too. |

## Known bugs that were removed

Eighteen were removed. Their old scripts were run on the product of 739537ae, and their seeds on the simulators of 5a9f7dcd.

| Bug | Verdict |
|---|---|
| old-release-leaves-no-trace-of-later-work | **Partly mended.** The script's store is now refused. But an old folder with a lone first checkpoint is still restored, although its store may have saved more under the old release. Only docs/compatibility.md says so, and no test shows it. |
| file-of-a-first-try-at-the-end-remains | **Partly mended.** The script passes. A program that keeps only its rank exited with 0 and four files for three ranks. That is now [a known bug](../tests/known_bugs/file-of-a-kept-rank-remains). |
| code-that-is-gone-again-is-not-compared | The script passes. [A narrower one](../tests/known_bugs/code-that-a-deep-bound-library-unloads-is-not-compared) is open. |
| resume-changed-cannot-make-a-dropped-array-anew | **The script still fails.** The manual's promise was narrowed, and the error has advice that a test follows. The bug's page allowed that. |
| job-waits-for-two-machines-that-are-back-empty | No bug: the oracle was wrong. |
| rare-seeds-of-the-simulators-stall | **Not all mended.** Its eight seeds pass, but have moved. 400022165, 400053839 and 73000468 had no fix. Two fixes of the launchers have no directed test, and 540098196 fails and is not fully traced. |
| The ledger in a drain, and a damaged member beside a wiped one | Each has a directed test, which passes, as do 1,000 new seeds of each of the two faults. The last step of a drain stays a known bug. |
| The ten others | Their scripts pass, and each has an ordinary test. |

## docs/guarantees.md

The four promises and the table of assumptions are unchanged. Three sentences are weaker:

- One rack of three or more that hears from nobody keeps trying, where it ended with an error. So it also waits for ever if the other racks are really lost. The design did not order this.
- A program that has asked for its rank and its size outside phases can fail at its end after any earlier loss, even if it asks again. So can one that asks for its size, if the job grows at its end. The design's rule for the end of a run covers both.
- With `--may-go-back`, a checkpoint may stand in for the data, as designed. The page does not say that saved epochs are then given up; only its link does.

Two more promises have narrowed outside that page: `--resume-changed` after a `drop`, and appends to an older file in a named folder.

## Older changes, from ab837e44 to 075644ba

| Change | Verdict |
|---|---|
| tests/outside/client.cc | Stricter. The usual load is the same, and the loads `stream` and `sums` are additions. |
| cluster.h and cluster.cc | Stricter by the check that a job of several racks never commits in one. Eased in that `can_do_without` no longer destroys or drains the last machine of a second rack, which the promise excludes. The site's etcd and the processor's gauge went with their features. |
| sim_socket.cc | Stricter. It adds crawling, held and replaced connections, and requests that arrive after their connection was replaced. |
| test_timeline.py | New. It has no fault, and judges no speed. |
| `crash()` of the pretend hosts | As strict. It still kills all at once, and now waits for the last thread. The old one could return while a lock was held, which no crashed host does. |

## Code that was read for losses and wrong answers

`Access::put_scattered` and the hits of `RawArray::get_scattered` showed nothing. They follow `scatter` and `gather`. Neither simulator nor the checks under faults in this repository call `put_scattered`; only Python's rectangles test it.
`check_older_store` showed nothing beyond the case above. Even an `export` with `--checkpoint none` frees a store from its folder for good, as it does a new store.

Parquet was tried with about twenty inputs that pandas 3.0, astropy and pyarrow had written. Nulls, masks, categories, zones, units and lists were right, and so were 400,000 rows in several groups, there and back. These were not, at 739537ae:

| Input | Result |
|---|---|
| A HATS catalogue that lacks one pixel's file | It is read as whole, with exit code 0, although `partition_info.csv` and `hats_nrows` show the gap. |
| pandas' named index of evenly spaced ids, which is only in its metadata | The column is dropped without a word. Other ids are kept. |
| INT96 times outside the years 1677 to 2262 | They wrap: 9999-12-31 becomes 1816-03-29. |
| astropy's column of shape (2, 2) | Its values are right, but its shape is (4,). |
