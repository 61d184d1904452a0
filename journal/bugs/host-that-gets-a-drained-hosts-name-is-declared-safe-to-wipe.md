# A host that got a drained host's name was declared safe to wipe

**Found by** an independent check of the operator's tools.

**How it showed.** Two of six hosts were drained, and the other four numbered anew. The store did not open. After the printed `--rebuild-ledger`, the two hosts with the drained names were turned away,
and `drain` exited with 0 on them, although none of their copies had moved.

**Cause.** A drain was remembered by name alone, whoever's disk answered under it.

**Fix.** Each disk records the name under which it was last used. If it answers under another (`is_renamed`), a drain of that name was another machine's, and the opening ends it.
A launcher that has missed the opening ends it itself, before it starts a worker or serves a request of `drain`. A renamed host now also finds its folder if only `worker-0` is empty.

**Not done.** A drained folder that was never wiped, and is listed under a new name, joins as a new host, as a wiped one does. I tried to carry its drain over to the new name.
But after a swap of two names, and a crash before every disk has recorded the new ones, that would call the wrong folder drained.

**Cost.** None in formats. A renamed host that is late reads the ledger once more.

**Test.** `test_a_host_that_gets_a_drained_hosts_name_is_not_drained` in tests/cluster/test_drain.py, and `ADrainEndsWhenAnotherMachinesDisksAnswerUnderItsName` in tests/unit/recovery/reopen/opening_test.cc.
