# A survivor without room was told to run `discard`, which refused for good

**Found by** an independent check of the operator's tools, on pretend hosts.

**How it showed.** A host set its folder aside for a checkpoint, and its worker stayed out with `no room to refill`. The other hosts restored the checkpoint, but `discard` went on refusing.

**Cause.** Only a worker of that host could show the restore, and none could run until the folder was gone.

**Fix.** For a worker without files, `discard` also accepts that the store which the host has joined is the one in the checkpoints' [`latest-store`](outdated-store-wins-over-late-hosts-that-it-once-listed.md). A job writes that only after its restore.

**Other ways.** The launcher could watch the ledger for the restore's commit. But it may have exited by then.

**Test.** `a_folder_that_gave_way_can_be_discarded_once_the_other_hosts_have_restored` in tests/cluster/test_taken_folders.py.

**Cost.** If the restore itself needs that host's disk, the operator must verify the checkpoint and remove the folder by hand, as the refusal says.
