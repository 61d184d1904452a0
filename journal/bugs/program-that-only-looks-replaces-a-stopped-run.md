# A user's program that only read, in a phase, replaced a stopped run

**How it showed.** A run was stopped. Another program under `epocharray run` took a maximum in a phase. The first run's `--resume` was then refused.

**Cause.** A store kept the phases of whichever run made the last commit, and nothing says beforehand whether a user's program will write.

**Fix.** Each sync's root knows whether the epoch has changed a block, an array or an attribute. Until one has, the commits are a guest's, as those of a search are, and the stopped run stays.
With its first change the guest becomes the store's run, and keeps its phases. The ledger remembers the guest's id, so a program that only reads can be resumed too.

**Options not taken.** To refuse every other program breaks the scripts that kill one program and go on with another. Phases that go unsaved until the first write would keep hosts from joining, and could not be resumed ([more](export-destroys-the-resume.md)).

**Test.** `test_a_program_that_only_reads_spares_a_stopped_run` and `test_a_program_that_reads_first_keeps_those_phases` in tests/cluster/test_runs.py.

**Cost.** A store keeps one guest, so a stopped reader begins again after a search or another reader. A program with `--checkpoint` still replaces the run at once, after the warning, since only the store's run goes on from a checkpoint.
A Python program that reads in phases and then imports a file is now refused beside an unfinished run, like one that begins with the import.

**Found by** an independent check.

**Independent check.** In 12 jobs on three hosts, one, two or all workers, or all hosts, were killed within 0.12 s of the start of the first write. Every answer was right, and the replaced run was refused. After a reader that lost workers, crashed or failed, the stopped run resumed rightly. So did one of 0.1.0 after two readers.
