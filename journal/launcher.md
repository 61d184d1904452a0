# The launcher: leaving nothing behind, and telling the truth

## No process outlives it

The launcher may be killed with SIGKILL, and a worker is often a script around the real program.

| Way | Why not, or why |
|---|---|
| `PR_SET_PDEATHSIG` | Reaches only the child, so the program under a script lives on. |
| A watchdog process | Can be killed with the launcher, and is one more thing to start and stop. |
| A cgroup or a PID namespace | Ordinary users of a cluster often may have neither. |
| A pipe that signals (chosen) | The kernel does it, with no privilege. |

Each worker leads a process group, and inherits the reading end of a pipe with `O_ASYNC`, the group as
its owner and SIGKILL as its signal. However the launcher ends, the writing end closes, and the group
dies, stopped members too. Only this way was built. A program that leaves its group is not reached,
so the library [watches for the launcher's end itself](bugs/workers-under-timeout-outlive-the-launcher.md).

Those children take a moment to die. An independent check restarted a killed launcher at once, as
systemd would, and found etcd's port still taken. So a launcher waits three seconds for its ports.

A worker costs five descriptors, and is started with `posix_spawn`. The test that starts 1,000 and
kills them takes 1.2 s.

## What an exit means

An exit code is too little to go by, so a worker has a third pipe, for three reports.

- **The cause.** When one worker throws, all fail, and the first to exit is rarely the culprit. The
  cause is the earliest *report*. A worker that reported and then aborted has failed; one that just
  died is restarted.
- **The result.** A benchmark's JSON has to be the last line, with no prefix, however many workers
  are still printing. The launcher holds it until they have all ended.
- **Having left.** The first plan was to stop whoever still runs some time after one worker has exited
  with 0. That kills a rank 0 that is writing its plots, and then calls the job a success. So workers
  say when they have passed the last barrier. Those that have may take any time, and their exit codes
  count. The others are stragglers, and theirs don't.

## When a launcher may go

One that holds a member of the ledger stays while other hosts' workers run. But in a script of two
jobs, a host without a member starts the second while the members still wait for the first, and each
would wait for the other. So launchers tell their age, and one that is younger than the wait is of
the next job. Three jobs in a row on four hosts took 5.4 s, the second and third 0.9 s each. Once the
job is known to be over the wait is bounded as well. If only this host's workers were lost it is not,
since the job may go on for hours.

## Where the hosts come from

Slurm puts them in the environment. Open MPI 4 gives a rank and a size, so the launcher asks its
daemon through PMIx, which it loads at run time: nobody needs MPI to build or to run without it.
That is tested against Debian's Open MPI across three namespaces, and against Debian's Slurm across
five, as an ordinary user.

## What Slurm 22.05 did

- `srun` cuts long lines up when it merges its tasks' output. That spliced two hosts' JSON, so
  `examples/job.sbatch` gives each node a log.
- With `--no-kill` it returns once Slurm has given a dead node up, and with 0. I had expected a
  failure, and had the script ask `epocharray status` instead; that was never needed.
- I had also expected the loss of the batch script's node to end the job. The other three nodes
  finished it, but a minute later Slurm still held them. Cancelled at once instead, and submitted
  again on those three, the job resumed and got the right answers.
