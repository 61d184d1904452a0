# Checks of heads, of a run's end, and of what a run has used

**The question.** Do those three changes hold against other faults and programs than their authors tried? Someone who had written none of them read the code, and used it as a user would.
The machine had a load of 25 to 270 on 32 cores.

## What broke, and was mended

| Case | What happened | Now |
|---|---|---|
| A program keeps `job.rank`, loses a worker, calls `ea.knn`, and writes a file for its rank | The call's message asked for the rank, which counted as telling the program. So there was no replay, and a file was missing at exit code 0. | The library's asks don't count. |
| A program prints on rank 0, calls `nbody` or is resumed after a search, and later loses a worker for good | The library had asked for the size, so the job failed for having kept both. | Likewise. |
| An older folder without marks, with several checkpoints or from several hosts | It passed for a backup, and was restored although its store could be ahead. | It needs `--abandon-store 1`. |
| `CHECKPOINTS=... sbatch job.sbatch`, as the script advises | A user's program was refused for that variable. The tests ran our own command, which compares none. | The script's settings may differ. |
| A requeue where Slurm's plugins set `PALS_*` or `SLINGSHOT_*` for each step | Refused. | They don't count. The first are in Debian's plugins; no Cray was at hand. |
| A new input `epocharray-1.npy` in a named folder | It passed for a log of job.sbatch. | Only that script's names are left out. |

To find the library's asks, a debugger listed every call of `Job::rank` and `Job::size` under `knn`, `fof`, `pairs`, `nbody`, `Tree` and `export`. Two that seemed to be outside phases were on a loop's threads, and needed no change.

**Old folders.** The stopped runs that 0.2.0 and 0.3.0 have left for the tests must be restored with no option. Each is one checkpoint, number 1, asked for on one host, with no mark.
Only such a folder now passes for a backup. 0.2.0 did not note who asked, so a first periodic checkpoint of its passes too. New backups have `is_backup`.

## What stays

- A resume is refused after [a write that the launcher misses](../tests/known_bugs/own-write-that-the-launcher-misses-stops-a-resume). That was 2 of 10 kills of a program that makes files all the time.
- A program that prints its rank and size on every worker at its start, and never asks again, fails at its end if it has lost a worker for good. The library can't tell that from a file for each rank.
- A worker that is paused beyond `--failure-timeout` after the last phase can fail the job, which then needs `--resume`.
- Only the last answer counts. A program that keeps one rank, and asks again only to print, hides its old rank as the library did.

## What held

| Subject | Tried | Result |
|---|---|---|
| Heads | 106 jobs of one run on changing stores, some without `--checkpoint`. Each was killed, some after a pause beside a restore: as a head was drafted, in mid-run, in a stop, or as the head was closed. | No counter's value was committed twice or lost. 33 jobs were refused, and the live store always went on. |
| The end, one host | 60 kills and pauses, within 0.6 s of the last phase's start, half with `--checkpoint` | 44 exited with 0, 11 after a replay, each with one whole set of files. |
| The end, four pretend hosts | 36 crashes, pauses, cuts and kills of a worker | 21 and 4. The others failed on every host. |
| A host lost in mid-run | `bench job`, `nbody`, `nbody` behind a shell, and Python that prints on rank 0; the first host or another | All finish. |
| The run's own files | New subfolders, renames, links, new maps, a child's files, `export`, 6,000 files in a phase, generated code, a replay of the end | No refusal after a stop. |
| Changed folders | A file swapped, renamed or removed; the folder emptied or behind a link; a link's target; a hidden file | All refused, on the store and from the checkpoint. |
| Changed code | Packages, a thread's import, `spec_from_file_location`, `exec(compile(...))`, a finder put first, a changed working folder | All refused. |

The first script for the end sent its signals to the workers' numbers in place of their process ids, so its results were thrown away.
Heads on several hosts, a read-only folder, an earlier head's number, libraries, large files and outputs were only read, and run through their authors' tests.

## The changed fault tests

Each was compared with its old form. None is weaker than the new rules need, so none was restored.

| Change | Judgement |
|---|---|
| Restores after a crash give `--abandon-store` | The faults and assertions are the same. test_heads.py demands the refusal without it, and the storm gives none after a stop. |
| The simulator's audit waits for the restore | A skipped checkpoint is not marked as compared, so it is compared then. |
| Tests of rival stores and of `latest-store` | The same starts remain, with and without `--checkpoint`. A full folder now allows no commit, which is stricter. |
| The slow check at a stop; the early checkpoint; a successor's wait | They asserted a bug or a deleted rule. |
| `another_jobs_checkpoint_in_the_same_folder_replaces_no_store` | Its second job is now refused, which `a_second_run_needs_a_folder_of_its_own` demands. |
| A lost rank 0, and workers that die after the barrier | The rule forbids the old success. Both dying once and dying always are tested. |
| Tests that run `generate` in place of a user's program | Only our own commands still reach that state. |
| A resume with `.`, another variable, a package or an output in the wildcard | Each now demands more, or leaves out what is rightly refused. |
