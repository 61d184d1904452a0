# A launcher gave up on another store whose hosts had been stopped

**Found by** the launchers' simulator, in one of 100,000 seeds.

**How it showed.** A listed host had another store. It was stopped, and came back with the right folder. Half a second later a waiting launcher ended, and still named the other store.

**Cause.** A launcher gave up 10 s after it had first heard every host, although an answer may be long out of date by then.

**Fix.** Those 10 s count only while every host still answers, or has said that it gives up (`PeerTable::has_last_words`). A launcher that gives up for this reason stays for 4 s, so that the others hear it.

**Test.** `a_launcher_goes_on_waiting_for_a_host_of_another_store_that_has_been_stopped` in tests/cluster/test_other_stores.py. The bug's seed had already stopped showing it.

**Cost.** The refusal of two stores comes 4 s later.
