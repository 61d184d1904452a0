# Which store carries a run on?

**The problem.** A restore makes a new store, and the old one may still be on other hosts, or still be running. Release 0.3.0 ranked such stores by their number of hosts,
by their histories, and by a file `latest-store`, whose failed write only warned. Twenty-one entries of [bugs/](bugs) concern that choice, and four known bugs were left.
A store did not know its folder of checkpoints, so a job without `--checkpoint` left no trace, and no rule could be sure that a checkpoint had the last commit.

**The choice.** Numbered heads in the folder, each made only if its number is free (src/checkpoint/format/heads.h). The store records the folder.

## The model

tests/model/heads.py searches all histories of four hosts, with three commits, two further starts, any silence, and one disk wiped or put back.
The rule holds in 2,253,915 states. `ctest` searches two commits and a first job of two hosts: 244,189 states, and 647,281 with `--abandon-store`. Five variants lose a saved commit:

| Variant | How it loses one |
|---|---|
| An opening of the same store adds no head | A paused job closes the head afterwards, and a restore drops the newer commits. |
| The head is overwritten | An opening and a restore both win. |
| Empty hosts restore over an open head | The job was only cut off. So the operator must say that it is dead, and of which head. |
| One of two disks is wiped, and the other put back | The old commit opens. |
| The folder is put back | A closed head is the last again. |

The last two are limits. In both, everything that answers is exactly as it would be in a history without the later commit, so no rule can tell them apart.

## Where the head is taken

| Option | Why not, or why |
|---|---|
| The launcher that coordinates the opening | It matches the model, but one host has no opening, the job simulator has no launchers, and only workers know whether a job is refused. A mistyped command would have moved the run to an empty store. |
| **The root worker, before the job's first commit** | One path for all three. The model reads the head before the hosts promise. Here the root reads it, and adds the next only after another round, which shows that its members still served it after the read. |
| In every generation | A failover would need the shared folder. So the ledger keeps the number, and a closing root clears it there before it renames the closed head. |

That leaves one thing to the launcher: a job that repeats a finished run may be killed before its program joins. The launcher then adds a copy of the closed head that says `began-anew`.
The first version left it at that, so a start that was refused with "add --resume" got that resume refused too. The launcher now takes its word back if the program joined, and no head followed.

Launchers only use the head to decide which disks give way, and never erase them. Safety rests on the root's check alone.

## Publishing under a head

One sequence for heads and manifests would make this a single rename, but every head would use up a checkpoint's number, and a checkpoint shares files only with the number before it.
The drafts gave it for nothing: a writer makes its draft, checks that its head is the last, and renames the draft. Whoever adds a head then removes all drafts, and only then trusts its reading of the last checkpoint.

## Smaller decisions

- **A resume of a run that began anew and has no checkpoint is refused.** To begin it again unasked would be wrong if the launcher's head came from a late host of the finished run.
- **`ls`, `verify` and `export` add no head.** The first version opened one for every job, so a look at a stopped store kept the next allocation from restoring. `drop` adds one.
- **`--checkpoint none` does not touch the folder.** The first version left the head open, which let a copy of a store take the head from its running original.
- **A copy of a store is not told from its original,** unless it is behind the checkpoints. To record the head's number in the store would make whichever ran first the live one, and a copy is usually for a look.
- **Two stores without a folder are both refused.** A count of hosts was how an older store won. One stray disk now stops a start until it is moved away, though not a running job.

## Folders of older releases

No mark closes such a folder. At first a `stopped-LEDGER` that was its newest file did, but that [hid a later job](bugs/old-folders-mark-hides-a-later-job.md) on the same store.
A folder with no mark and only a first checkpoint from one host looks just like a backup. It names no store, and is restored as before. [At first](checks-0.4-runs.md) any number of checkpoints passed.
