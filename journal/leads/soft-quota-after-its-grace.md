# A soft quota that a job has passed binds once its grace is over

Found by reading. The kernel at hand had no quotas, so it has not been tried.

During the grace, only the hard limit counts as the size of the disk. A job may thus leave the user far above the soft limit. Once the grace ends, no file of that user can grow, and the launcher's reserve of at most 8 MiB
does not bring them back under it. That is the state of `a_ledger_without_any_room_is_not_taken_for_lost`: `drop` too ends with `out of disk`, and nothing is lost. The way out is to remove other files,
to have the grace renewed, or to copy the store to another file system and drop arrays there.

It was left so. To stop at the soft limit would refuse jobs that the site allows, and that finish well within the grace. Nor would it be enough, since the user's other files can pass the limit too.
