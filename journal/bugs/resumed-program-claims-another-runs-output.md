# A resumed program took another run's output for its own

**How it showed.** A program wrote `near.npy` with `knn`, and another run replaced that file. The first program was given `--resume`, and exited with 0, though the file had the other run's rows.

**Cause.** A program's replay checked only that the name exists. It can't compare [size and time](resume-claims-another-runs-output.md), since the program may have rewritten or edited the file.

**Fix.** An output gets the extended attribute `user.epocharray.run`, with `Job::run_id`. A resume refuses a file that has another run's. Whatever the program does to its own output leaves its own mark or none, and both pass.
So a foreign file without a mark passes too, which is [an open bug](resume-trusts-an-unmarked-output.md).

**Test.** `test_a_resumed_program_knows_its_edited_output_from_another_runs` in tests/cluster/test_resumed_outputs.py.

**Cost.** A program that itself moves another run's output to the name of one of its own is refused too. `setfattr -x user.epocharray.run FILE` lets it go on.

**Found by** an independent check of the operator's tools.

**Independent check.** The test fails without the fix. A program knew its own output after two resumes, after `--rebuild-ledger`, in a copy of its store, and without one machine's folder.
One more cost: a plain `cp` of the right file over the other run's keeps that run's mark, so the resume is still refused. `mv` works, and docs/files.md says so.
