# Two turns of a study's loop formed one job

**How it showed.** A command with N=1 in a variable succeeded on two hosts. Each host then looped over N. One host's first launcher was killed before the job had formed, and its loop
went on to N=2. The two formed one job, the array mixed both values, and both exited with 0. That needed no trial if the hosts also differed in a variable of their own,
if the parameter was in a file on each host, or if one host was two turns behind.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A host told the others one checksum for each of its launches, of all variables together. It forgot those before its last success, and told none if it repeated that success.

**Fix.** A host tells which values it has left behind, for each variable and file. If another host has one of them now, they must agree in that input (`allow_own_inputs`).
The only exception is for hosts that all come straight from one job, which are at the same turn. Counting only the values since a host's last success would not do: a host that has missed a turn would pass.

**Test.** `tests/unit/launcher/link/starts_test.cc`, and `test_nor_does_one_after_a_trial_or_with_a_variable_of_its_own` in `tests/cluster/test_runs.py`.

**Cost.** After a launch that did not succeed, a host that changes a setting which it shared with the others needs `--may-differ`. Format and protocol: the lines of `launcher.starts` are JSON,
with a digest for each input, and a new launch's registrations have up to 64 values more. A launch that ends before it could write its line is still not seen.

**Independent check.** A loop of four turns on two hosts, of which one turn failed, was never refused, though each host had one steady and one changing variable of its own.
With one host's `launcher.starts` empty, torn, random, ill-typed or a folder, crashed hosts were still given the choice, and `--resume` worked.
The lines of fcb688c [were lost](starts-of-an-earlier-version-are-forgotten.md), which is mended.
