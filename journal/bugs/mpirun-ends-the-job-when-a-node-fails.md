# Under the documented `mpirun`, the loss of one node ended the job

**How it showed.** One of four hosts crashed, and `mpirun` sent SIGTERM to the other launchers. Nothing was lost, but the documents promised that the job goes on.

**Found by** an independent check of the operator's tools.

**Cause.** That is Open MPI's default, and our command line had nothing like Slurm's `--no-kill`. A launcher can't withstand it, since SIGKILL follows.

**Fix.** docs/operations.md gives the options with which the job goes on. `--enable-recovery` alone is not enough: the daemons must also not be started by each other.

**Test.** `test_the_documented_mpirun_lets_the_job_survive_a_node` in `tests/cluster/test_hosts.py`, which takes the options from that page.

**Cost.** With them Open MPI 4.1 tells nothing of the job's end: it exits with 0 after a failure, and not at all after a loss. `epocharray status` does. The loss of `mpirun`'s own node still ends the job, and takes `--resume`.

**Independent check.** The test passes. On three hosts, without `mpirun`, `status --dir` told a success from a failure before the join and from one of rank 0 at the end. It exits with 0 in each case, so a script must read its `state`.
