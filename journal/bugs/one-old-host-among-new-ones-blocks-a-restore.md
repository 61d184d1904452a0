# One host of an earlier allocation blocked a restore

**Found by** an independent check of backups.

**How it showed.** A run on a, b and c stopped with a checkpoint. Its next hosts were c, d and e. They waited for a and b, and failed.

**Cause.** Launchers open the store before any worker looks at the checkpoints, and c's part of the old store can't be opened alone.

**Fix.** A host sets its workers' folders aside if the job's last checkpoint descends from all that they have (`launcher/hosts/superseded_disks.h`). It does so only at a job's start, once all listed hosts answer,
and either the opening waits for unlisted hosts, or the hosts have several stores. The absent hosts may have a later commit, but a restore on empty disks knows no more of that.

**Wrong first try.** It also kept a disk that had prepared a later epoch, as every disk has at a stop.

**Test.** `hosts_of_earlier_allocations_give_way_to_the_checkpoint` and `an_old_host_that_is_ahead_of_the_checkpoint_keeps_its_folder` in tests/cluster/test_taken_folders.py.

**Cost.** Such a start takes 10 s longer, for added hosts to call. The old folder stays until `epocharray discard`.
