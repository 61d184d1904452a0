# An independent check of format 6, going back, and asking ahead

The checker, a model, had written none of the changes. It recorded what clients sent and got back while hosts failed under load, on new seeds, and compared that with a model of every byte.

**No confirmed commit was lost unnamed, and no read was wrong,** in 97 jobs with 1,312 faults, 16,421 commits and 10.8 million reads. Jobs went back to a checkpoint 77 times. Smaller checks found one wrong answer and three regressions.

| Found | |
|---|---|
| A program took its rank at the top, lost a machine in a phase, and asked for the size at its end. It left "3 of 3" beside the replay's three files, and exited with 0. | Mended by 739537ae. With the rank alone, [such a file still remains](../tests/known_bugs/file-of-a-kept-rank-remains). |
| A program with AddressSanitizer and its own `__asan_default_options` could not start behind the hook. | Mended by f055fa11 |
| Eight threads that each gather 2 million records take 47 to 54 MiB beyond the cache. At 075644ba they took 36 to 39, and the bound is 48. | Open at 01cde4b0, with 49 in two runs. An unproven guess: `PartServer::read_part` has a larger frame since the line cache. |
| A job that needs a slow host's disk takes it back, and still ends with `OutOfDisk`. 0.3.0 finishes, and 075644ba does not. | [Open](../tests/known_bugs/slow-host-that-is-taken-back-does-not-relieve-full-disks) |
| Five disks that are filled to 86%, emptied and filled again ended with `OutOfDisk` in one run of four, at a load over 100. So they did at 075644ba. | Not traced |

## The promises

| Promise | What the record must show |
|---|---|
| Saved | Every sync that returned is in one line of commits, each on two hosts. After the job `verify` passes, the power fails, a disk or a rack is wiped, and a new job reads everything. |
| Snapshot, and no stale answers | Each read equals the last commit and the worker's own writes. None begins after its epoch's sync has returned. |
| No silent overlap | Grants are disjoint, and each refusal in a commit has an earlier rival. |
| Rollback, one outcome, loops | No aborted attempt commits or is seen. Each has a cause. All get the same reductions, and each item counts once. |
| Checkpoints, derived arrays, drains | A checkpoint is exactly one commit. A derived array reads as its recipe. A drained host takes no part. |
| Going back | Only with the option, and after a loss that has lasted for the timeout. The new store begins as the last checkpoint. The log names every saved epoch after it. Nobody reads the old store beside the new one. |
| The job finishes | All workers commit within 100 s of each round of faults, with an operator only where the manual asks for one. |
| Exit code 0 | The ranks' files are those of one try. |

The judge caught every falsified record: the 38 old kinds, and six new ones for going back.

## The record

Each host had its own network namespace, ext4 disk, etcd member and boot id. The check of 0.3.0 got these additions:

| Aim | Added |
|---|---|
| Small accesses | Busy records in cold blocks; `put_scattered`; sums of a few records; writes that all workers announce in the same blocks, and make, cancel or skip; `--no-tls` |
| Format 6 | Between jobs, one host's pages are torn, lost, misplaced or flipped, and its `page-sums` old, shifted, cut, noisy or deleted. Stores of 0.3.0 are taken up amid blackouts. |
| Going back | Two or three of 5 to 9 hosts are destroyed, off, paused or cut off. They return before, at or after the timeout, or during the restore. Partitions of eight hosts; a blackout just after the head is written; disks of two abandoned stores; the same losses without the option. |
| Checkpoints | Workers die as files are written, and as they are restored. Checkpoints are read in full as they appear. |

It was adapted only to documented rules: `derive` with one pass, `--may-differ` for its own folder, `--abandon-store`, `--resume` after a loss in the program's end, and a longer `--hosts` after a replacement.

| Commit | Seeds from | Jobs | Faults | Commits | Went back | Jobs that did not finish |
|---|---|---|---|---|---|---|
| 10a642d2 | 910000, 911000, 912000 | 48 | 566 | 6,131 | 49 | Two needed that `--resume`. Two waited for a sixth voter, by a bug of the check. 911009 was still working on one large epoch, at a load of 195. |
| f055fa11 | 913000 | 8 | 205 | 2,415 | 7 | One needed that `--hosts`. |
| 958cb814 | 950000 | 26 | 347 | 4,080 | 15 | In 950004 a slow host waited its documented 120 s for a second trial, while the others committed. |
| 01cde4b0 | 980000, 990000 | 15 | 194 | 3,795 | 6 | 980002 added a host to a single listed one, which the manual rules out. |

None of those seeds was run again. Six more jobs waited for over 45 s. Three of them had a sick host. The records of the other three, at 10a642d2, were not kept, and their shapes did not wait so long again.

A worker writes `page-sums` only after 30 s or at its clean end, and a stop by SIGTERM left it empty. So only about ten rounds damaged a file that had words in it.

## Other checks

| What | Result |
|---|---|
| 62 runs of `nbody`, `knn`, `fof` and `haloes`, which lost two of four pretend machines up to three times. Seeds from 920000, 921000 and 962000. | They went back 71 times, and gave the bits of a clean run. All 24 outputs that were moved aside were named. |
| Python's rectangles on ten layouts, against NumPy, amid 52 kills and pauses | 420,000 reads were right. |
| 140 programs that write a file for each rank, with kills and pauses around their end. Seeds from 942000, 943000 and 960000. | 942022 showed the wrong answer above. The last 40 ran after its mend. |
| Six aimed jobs of tests/outside at 81f077bf, from seed 970000 | No breach |
| The stores of 0.1.0 to 0.3.0, at 958cb814 | All open. |
| 297 scripts of earlier bugs at 10a642d2, and the 16 on wrong answers and stalls again at 958cb814 | The gathers and the two `OutOfDisk` above. 262 hold. The others mostly meet announced refusals, or need a site's etcd or a removed example. Two on Slurm and two on sick hosts got no verdict, as at 075644ba. |
| 17 programs behind the hook, beside 0.3.0 | The sanitizer above. A wrapper that replaces `LD_PRELOAD` needs `--may-differ` to resume, as announced. |

## Not checked

Going back on full disks, under Slurm, or with outputs on several hosts; a real shared file system; more than nine hosts; growth during a program's end; C and Fortran; sanitizers; the simulators; most jobs of tests/outside.
The launchers' new rules met only these random faults, and no fault that was aimed at them.
