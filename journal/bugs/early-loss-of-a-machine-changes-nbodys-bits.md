# A machine that was lost while `nbody` looked through its input changed the result's bits

**How it showed.** One of three machines was lost for good during the pass for `--skip-bad`. All 40,000 bodies ended with other bits than in a clean run, within `--accuracy`.

**Cause.** The tree's layout was planned for the workers that were left after the passes over the whole input, which may take minutes.

**Fix.** The run's first phase counts the workers too, and the layout is planned for those. No phase is added, so a run that an older version began goes on as before.
If the cluster has grown by then, or a resume has given its threads less memory, the layout is planned for what is there, as it was.

**Test.** `test_nor_does_a_cluster_that_shrinks_before_the_bodies_are_loaded` in tests/cluster/test_nbody.py.

**Cost.** None.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. The case that showed the bug, with a real kill during the pass for `--skip-bad`, now changes no bit. Runs that 5b1c8179 had stopped while they wrote their output were resumed, and gave that version's bytes.
