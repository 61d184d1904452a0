# A paused program that had detached from its wrapper ended its launcher

Class H. A wrapper started the program in a session of its own. The program was paused, and the wrapper killed. The restarted worker found its folder locked, and the job failed.

**Cause.** The launcher's signals go to the wrapper's process group. A paused program can't notice that its launcher no longer listens.

**Fix.** The launcher keeps a pidfd of the process that has joined, and kills that before the restart. A program in another pid namespace is still out of its reach.

**Test.** `test_a_paused_program_outside_its_wrappers_session_is_ended` in tests/cluster/test_own_troubles.py.
