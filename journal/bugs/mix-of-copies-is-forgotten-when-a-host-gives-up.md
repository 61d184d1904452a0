# A mix of two copies was forgotten when the other host gave up

**Found by** a full run of the tests on a busy machine.

**How it showed.** Two hosts were given different fresh copies of a store, and both refused to open it. The launcher that ended last said that it waited for the other one and advised `--rebuild-ledger`, in place of "Give every host the same copy".

**Cause.** A launcher works out its obstacle anew in each round of polls. Once the other launcher had given up, a round found only a silent host. On an idle machine both end before that round, but half a second between their starts was enough.

**Fix.** This refusal now stands for ten seconds after it was last seen, as the refusals of an opening already did.

**Test.** `a_mix_of_two_copies_is_still_named_once_the_other_host_has_gone` in tests/cluster/test_other_stores.py.

**Cost.** None: only the message changes. A launcher that outlasts the other by more than ten seconds still ends by naming the silent host, with the mix in its log.
