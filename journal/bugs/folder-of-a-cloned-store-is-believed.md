# A folder from a copy of the store was believed

**How it showed.** Two copies of a store each ran a job. One was given a machine's folder from the other, and then read a mixture of both, with exit
code 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A commit was named by the store, the incarnation, the generation and the epoch, all of which two copies count alike.

**Fix.** The name also has the commit's author: the random id of the generation's first process. The ledger and every disk list the epochs at which
the author changed. A disk whose commit is not in that history is refused untouched by a job and by `--rebuild-ledger`, whether it is behind, level or
ahead, and counts as no copy for `ls` and `verify`.
On several hosts the copy's member of etcd could still take over the ledger. So launchers compare their disks' authors before they start a member.

**Test.** `History.ADiskFromACopyOfTheStoreIsRefusedUntouched`, `History.NoLedgerIsRebuiltFromTheDisksOfTwoCopies`, and
`test_a_folder_from_a_copy_of_the_store_is_refused_and_kept`.
On several hosts, `test_a_host_with_a_copy_of_the_store_keeps_out_of_the_ledger`.

**Cost.** Format: the ledger's record has format 2. Format 1 is read, but its commits have no author, so copies that parted before can't be told apart
until one commits again. The list takes 14 bytes a job, and has at most 1,024 entries. A disk that is older than all of them must be emptied by hand.
A restart of the first worker costs each disk a checkpoint of its manifest.

**Independent check.** Stores that the old version had written, on one to three hosts, finished, stopped or killed, were all read rightly, also with an old disk
put back. The test on several hosts failed in 2 of 14 runs on two cores: see copy-of-a-store-condemns-the-ledger.md.
