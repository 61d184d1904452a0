# A host whose wrapper set a parameter joined the job without that wrapper

**How it showed.** A job ran on two of its three listed hosts. The third started the same program behind `sh -c 'MASS=1000 exec "$@"'`, and joined. Elements that should all have been 1 were 1 or 1000, with exit code 0.

**Cause.** Two commands counted as one if the one ended in the other, so that some hosts could have `numactl`. That was a guess: nothing tells a wrapper that pins cores from one that sets a parameter.

**Fix.** The guess is deleted. Any other word after `--` makes another command. `--run NAME` is the explicit way to say that hosts may differ in wrappers and variables.
A named run is still held to its program's arguments. The launcher can't tell which words those are, so the process that joins reads its own from `/proc/self/cmdline`.

**Test.** `test_nor_does_a_listed_host_whose_wrapper_sets_them` and the two `test_a_named_run_*` in tests/cluster/test_runs.py; `Runs.ANameStandsForOneCommand`.

**Cost.** A job with a wrapper on only some hosts needs `--run`.

**Found by** an independent check.

**Independent check.** The former bug's script passes. Runs that 0.1.0 had stopped on three hosts were resumed: without a wrapper, with one on all hosts, and with one on one host, by the changelog's step.
Two tests of hosts that come back with a wrapper had been given `--run`, which hid [a wrong answer in runs without a name](hosts-that-come-back-with-a-wrapper-repeat-the-run.md). That is mended.
