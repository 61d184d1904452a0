# An independent check of the shorter sync, early suspicion and drains

The question was where the changes since 24c037ee lose a commit, give a stale read, hang, or end a job that cf3b00f3 would have finished.
No lost commit and no wrong or stale read was found. Four bugs hung or ended a job, and are mended:

| Bug | Found by |
|---|---|
| [A job waited for the members of etcd on drained hosts](bugs/job-waited-for-drained-hosts-members.md) | Faults on real processes |
| [`--rejoin` was forgotten with the ledger](bugs/rejoin-was-forgotten-with-the-ledger.md) | Reading |
| [A short pause filled the disks](bugs/false-alarm-filled-the-disks.md) | Reading |
| [A killed script was restarted for ever](bugs/script-killed-for-its-memory-was-restarted-for-ever.md) | Reading. Its author had noted it as a limit. |
