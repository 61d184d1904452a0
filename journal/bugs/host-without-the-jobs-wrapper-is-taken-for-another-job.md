# An emptied host that came back without the others' wrapper, and with a shorter list, was taken for another job's

**How it showed.** In seed 51000 of the inside check, four hosts ran the program through `sh -c`, and the fifth was lost for good. One of the four then lost its disk. Started with the plain program and the four hosts that were left, it said that they ran another job, and exited with 1. The job went on without it.

**Found by** the long form of the inside check.

**Cause.** Launchers take each other for different jobs if two of their program, hosts and folder differ. A wrapper counted as another program there, although the workers know it for the same.

**Fix.** Launchers compare commands as workers do: one that has words before the other is the same.

**Test.** `test_an_emptied_host_rejoins_without_the_others_wrapper_and_with_a_shorter_list` in `tests/cluster/test_runs.py`.

**Cost.** A launcher's status has up to 23 more numbers.
