# Three tests of a job's cause failed if the launcher was slow to start the second worker

**How it showed.** `test_the_text_of_an_exception_is_the_cause_even_if_others_report_its_effect_first` failed once, under AddressSanitizer on a crowded machine.
With the launcher held up for 0.15 s after each start, it and two of its neighbours failed.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The tests were wrong. Their worker 0 tells of worker 1's failure, and could exit before worker 1 had been started. The launcher then rightly starts no more workers.

**Fix.** Worker 0 waits until worker 1 is there. The reports, their order and the checks are unchanged.

**Test.** Those three, which pass with the same delay.

**Cost.** None.

**Independent check.** As strict: the wait comes before any report, and no assertion, pause or limit has changed. With the delay, the three old tests failed and the new ones passed.
So did the rest of the file up to the test of a thousand workers, which the delay makes too slow.
