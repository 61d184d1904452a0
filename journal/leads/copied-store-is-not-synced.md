# A store's `blocks` are not synced when it is opened after a `cp`

A worker syncs its manifests when it opens them, but `blocks` only once it has written to it. So a power cut soon after a `cp` might lose blocks that a sync had counted as saved.

Not reproduced. Stores of 5 and 200 MB were copied to ext4 and XFS, a job that wrote one block or none ran at once, and the file system was then shut down without a flush. In nine tries every block was intact.
The likely reason is that a worker has the kernel drop the file's cached pages when it opens it, which starts their write-back, and its later syncs follow that. Nothing waits for it, though, so
a window may be left on a slow disk, for as long as the kernel takes to write the copy. `sync` after the `cp` closes it.
