# A host with another command was taken into a running job

**How it showed.** One host's launcher was killed, and its script went on to the next job of a study. That host joined the running job, which exited
with 0 and a mean of 340 where 1 was due. A stray `ls` killed the job, and another program exited with 0 without having run.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The digest of the command was compared only among late hosts, and was forgotten at the first commit.

**Fix.** The record keeps the job's command, and every registration and request to join is held against it (`may_join`). A worker of another command
asks through the ledger whether the job is alive. If a member answers, it ends with an error that names the job. A wrapper before the command, such as
`numactl`, does not make it another.

**Test.** `Runs.AHostWithAnotherCommandIsRefusedWhileTheJobGoesOn` in the simulator, and `test_a_host_with_another_command_is_refused` in
`tests/cluster/test_runs.py`.

**Cost.** All hosts of a job must give the program the same arguments. A stray host is refused after about two failure timeouts.

**Independent check.** A host was added to a running job with its command, and one was brought back without the job's `--start-over`: both joined. A
host with the same words and another environment still joins, and gave 303 for 6. That is an open bug.
