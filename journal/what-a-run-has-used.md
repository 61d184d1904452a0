# What a run has used is saved with it

## The problem

A resume skips saved phases, so it gives a mixed answer if anything that those phases used has changed. Six scripts showed that, each with exit code 0:
a module imported after the join, a rebuilt library, one byte of a 300 MB input (at a resume, and at a worker's restart), a new file in a folder after a crash,
and a replaced output of a loop. A program that was rebuilt behind a wrapper, and a named run with another variable, did the same.

The earlier fixes had been guesses with bounds: a sample of 16 MiB, a note that only a clean stop wrote, modules only up to the join.

## Code

Code is a parameter that the library declares, so no format changed. Python reports each module when it is found, and each file that is run by its path.
Before each phase and commit the worker asks the loader whether any object is new, which is one comparison, and declares its build id and a checksum.

| Question | Options | Chosen |
|---|---|---|
| What names a piece of code? | By path, `current -> v2` hides a change. By file name, `a/libmodel.so` and `b/libmodel.so` collide, and which one keeps the name depends on the phases that a replay skips. | What the program asked for: the module's name, a `DT_NEEDED` name, or else the path. |
| How does Python see it? | Asking `PathFinder` misses editable installs. An audit hook alone has no module names. | A finder that asks the other finders, and an audit hook for `runpy` and `spec_from_file_location`. |
| How does `--resume-changed` reset it? | A counter in the ledger would need a new case for a job that goes on under its old purpose. | The job's first commit carries a parameter that forgets all saved code. Each worker's first sync carries all of its code, so a host without the option is still compared. |
| Installed packages? | They were left out, so that an upgrade refused nothing. | They count, since nothing tells a user's own package from NumPy. Only `/usr` and epocharray don't. |

The modules from before the join stay among the ledger's inputs too. That keeps a stale host out before it joins, and stopped runs of 0.3.0 have them only there.

## Large files

Reading everything is exact, but 400 hosts would each read 3 TB. A stamp (inode, size, `mtime`, `ctime`) costs one call and misses no write, but also changes with `chmod` or a fresh copy.
So the place decides. A local file is read whole, and again only under a new stamp, which the launcher's folder remembers. A file on a network is read only within 256 MiB, and otherwise must keep its stamp.
FUSE counts as a network, without the inode. Before a restart a thread does the reading, since the launcher's loop also serves the ledger.

## Folders

The hard part is to tell the run's own new files from anybody else's, after a crash, and on new hosts with an older checkpoint.

| Option | Why not |
|---|---|
| Compare the first listing, and nothing else | Every requeue of a program that writes snapshots is refused. |
| Stop comparing a folder once the run has written there | A new input beside the outputs is missed. |
| List at each commit | Files of the phase that crashed, or from after the checkpoint, are unknown. |
| A heartbeat, and each file's `ctime` | It needs the file server's clock, and can't separate the last file before a crash from the first one after. |
| Every host polls | 400 hosts ask the file server for ever. |
| A hidden file or an attribute in the folder | The program lists the file as an input. NFS 3 has no attributes. |
| fanotify, which names the process | It needs root, or Linux 5.13 and the writer's own process. |
| inotify in the launcher, which takes all that changes during the job for its output | It was the first choice. A stranger's file passed for the run's own, also one from another host, since a writer listed the folder again. |
| The descendants' open descriptors | A short write is over before anybody looks. |
| A preloaded library | It misses static programs, and glibc's own calls. |
| The program declares its outputs | Every program that writes snapshots would have to change. |

Chosen: a seccomp filter with a listener, which all of the workers' descendants inherit, and which needs no privilege. It stops only the calls that truncate, make, rename or remove.
The launcher finds their folder by its inode, so links and containers don't matter, and logs a new entry before the call goes on. The call has not run yet, so those that must fail are left out:
`makedirs(exist_ok=True)` would else have made a whole folder of inputs the run's own. A file that was there is the run's own only once the run [empties or replaces it](bugs/input-that-the-run-has-touched-is-not-compared.md).
No filter is set up for a program without such a folder, for an empty one, or for our own commands.

All other entries must stay as the run's first listing has them: at a resume, before a worker's restart, and when a host returns. The hosts' logs meet beside the checkpoints, and otherwise in the ledger,
which only a host with an unexplained entry reads, for up to 4 s. At first it then listed the folder again, and never caught up with hosts that kept writing. A first plan had every writer read all logs, which for 400 hosts is gigabytes from etcd at each snapshot.
A host may lack the log of one that is away, so the verdicts are still pooled: one host that finds the folder the same is enough for all that share it. No verdict at all is a refusal.

The filter has a price. Setuid programs gain no privilege under it. A paused launcher holds up those calls, and a signal can end one with `EINTR`, as on NFS. A daemon that outlives the launcher can open nothing for writing.
On a busy machine an open to write took 0.1 ms more, and a new file in a watched folder 2 ms. At 100 signals a second, 46 of 5,000 pairs of `mkdir` and `rmdir` got `EINTR`.
At first one thread answered all calls, and waited for the log without a limit, so a folder of checkpoints that hung stopped the job. And a rename that had to fail made its target the run's own.
Linux before 5.7 has no such filter, and there any change refuses the resume.

A first plan ignored a host's note if the run had committed since. A `drop` or a search commits too, and would have silenced all notes.

A host without a listing is [held to a digest](bugs/added-host-is-not-held-to-a-named-folder.md). What is left: a stranger's edit of one of the run's own files passes.

## Outputs

Each output's size, checksum and stamp become a parameter in the phase that names it. Loops forget phases, but not parameters. A resume reads a file only if its stamp is new:
1,000 snapshots of 3 TB cost 1,000 calls. One sum stands for the file's 1,024 lanes, or each output would add 20 kB to every snapshot of the metadata. So one worker reads a touched file alone.

A loop that rewrites `latest.npy` would now have been refused at each return to a checkpoint. So a file that replaces an earlier output is first logged beside the checkpoints, and is taken as the run's.

## Costs

Three alternating runs of one Python worker, on a machine with a load of 60, so only large differences would show. The times are the worker's processor time.

| | 0.3.0 | Now |
|---|---|---|
| An empty phase, with SciPy and astropy imported | 963, 635, 681 µs | 610, 642, 757 µs |
| Importing those two after the join | 0.38, 0.58, 0.61 s | 0.31, 0.39, 0.41 s |
| `id(x)`, which like `open` raises an audit event | 71, 79, 81 ns | 159, 217, 229 ns |

Those packages were Debian's, which are not hashed. A module is now looked for once, and not twice.
