# On overlayfs, a mapping in a process that the worker could not inspect went unnoticed

**How it showed.** A program mapped `blocks` between two jobs, and wrote during the second, which had its own namespace of processes. The loss of the other machine then lost the block.

**Cause.** The worker looked for older mappings in `/proc`, which does not show every process.

**Fix.** That look is deleted. On overlayfs, files that had bytes before the worker started count as mapped, so each sync reads them back. Refusing such stores would have stopped every trial in a container.

**Cost.** Each sync of a reopened store on overlayfs reads the whole store (not timed). New stores and other file systems pay nothing.

**Test.** The case `in a container` in tests/cluster/test_live_folders.py.

**Found by** an independent check of the earlier fix.
