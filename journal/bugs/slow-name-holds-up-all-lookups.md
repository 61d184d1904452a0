# The slow lookup of a lost host's name cut the sound hosts off from each other

**How it showed.** An independent check lost one of three hosts, and took its name out of /etc/hosts. The name server did not answer, so each lookup of that name took ten seconds.
A sound host was left out of the job for some 20 s, and the lost host's replacement had no member of the ledger when the job ended.

**Found by** an independent check.

**Cause.** Each loop looked names up on one thread, one after the other. Calls to the lost host kept that thread busy, so every new connection to a sound host ran out of time.

**Fix.** Lookups run on 16 threads, and all who ask for one name at a time share one of them (`Lookups` in platform/tcp/address.cc).

**Test.** `NamesTest.ASlowLookupOfOneNameHoldsUpNoOther` in tests/unit/platform/tcp/names_test.cc. In the first case the replacement now had its vote 15 s after its start.

**Cost.** A loop that looks up names has 16 idle threads for one. Sixteen names that are slow at once still delay the others.

**Independent check.** On three hosts that were listed by name, Python workers forked, used `multiprocessing`, and exited with 0. The new threads take no signals.
