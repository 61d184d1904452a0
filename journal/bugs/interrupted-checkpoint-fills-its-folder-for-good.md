# An interrupted checkpoint filled its folder for good

**Found by** an independent check of the checkpoints on several hosts.

**How it showed.** A folder had room for three and a half checkpoints, of which the job kept two. The root's host was lost while a third was written.
Every later checkpoint failed with "No space left on device", also after a resume.

**Cause.** Only the root's memory knew an attempt's files. Pruning spared them, and ran only after a success, which they prevented.

**Fix.** Before it writes, every writer removes the files of unpublished attempts, and prunes. The list in the root's memory is gone.

The first idea was to remove the drafts, look for a new manifest, and then remove the data files. That can destroy a checkpoint: a writer that has
no draft yet can make one and publish it between the look and the removal, and a remover may be paused there for any time.
So an attempt now makes its draft first, before any data file, and never again. Once the draft is removed, the attempt either has published or never will.

**Tests.** `TakeNoMoreRoomAfterAnInterruption` in tests/sim/directed/checkpoints_test.cc. `AnAttemptIsPublishedWholeOrRemovedWhole` in
tests/unit/checkpoint/format/format_test.cc tries every order of a writer's and a remover's calls.
The first script took its checkpoints with `epocharray checkpoint`, and counted on the job to prune them, which [was a bug too](checkpoint-taken-by-the-command-is-pruned.md).
Its replacement deletes all but the last two manifests itself, and is otherwise the same.

**Cost.** The root lists the folder and reads its manifests once more for each checkpoint. A writer that wakes from a pause, or a second job on a
folder that has no checkpoint yet, can make another's attempt fail. The format is the same.
