# A job with a wrapper joined the job without it, if they had a host in common

**How it showed.** Job A ran a program on hosts 0 and 1. Job B ran `./model-b.sh` with the same program after it, and was started on hosts 1, 2 and 3, with the same `--dir`. That script set a variable.
Hosts 2 and 3 joined A. Both jobs exited with 0, and elements that should have been 20 were up to 1703. So it was with `sh -c`, but not with `env`, whose variables are compared.

**Cause.** A fix of tests/known_bugs/host-without-the-jobs-wrapper-is-taken-for-another-job, which was in no release, let launchers take a command with a wrapper for the same command. The jobs then differed
only in their hosts, as an added host does. Workers don't see what a script sets.

**Fix.** That fix is undone, since the old bug only keeps a host out.

**Test.** `test_nor_does_one_whose_wrapper_sets_them` in tests/cluster/test_runs.py.

**Cost.** The old bug is open again.

**Found by** an independent check of the fix.

**Independent check.** The two jobs above stayed apart, whichever of them had the script, and the first gave the right answer. But a host with the script and the job's own `--hosts` still joins, and
the answer is then wrong: [wrapper-on-one-host-sets-a-parameter](wrapper-on-one-host-sets-a-parameter.md).
