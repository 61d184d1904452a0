# A script that was killed for its memory was restarted for ever

**How it showed.** A program made five syncs of its own, and then got SIGKILL, as from the kernel when memory runs out. The launcher restarted it without end. At cf3b00f3 the job failed after three restarts.

**Found by** [an independent check](../check-of-syncs-and-drains.md), before any release had it.

**Cause.** Three syncs counted as progress, and [started the count of restarts again](restarts-were-never-forgiven.md). But each restart made the same syncs.

**Fix.** A program's own syncs count only in a process that has joined workers older than itself. Those kept their place in the program, so the job has really gone on.

**Test.** `test_a_program_that_repeats_its_syncs_and_is_then_killed_for_its_memory_ends` in tests/python/test_exit_codes.py.

**Cost.** A lone worker that calls `sync` itself gets `--max-restarts` in all, as at cf3b00f3. Nothing outside the program can tell whether it resumes. Phases are not affected.

**A second cause.** The test failed in 1 run of 40. "Older" first meant a member that the ledger had listed when this process started. But a dying worker may still register for the view change, and then each of the two new processes took the other side for older.
Now the sync itself says whether any of its workers has synced before.
