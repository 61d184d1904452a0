# A share that was left early dropped other items

**Found by** an independent check of the programs' interfaces at 0.2.0.

**How it showed.** A `try` around `for item in phase.share(1000)` caught one item's error, and the phase committed with 753 of the 999 sound items. A `break` did the same.

**Cause.** Only `for_each` looked for items that were left in the worker's queue.

**Fix.** `end_latest_loop` looks when a body returns and when it begins another loop, in every language. The phase then fails. The flag has moved from `Rules` to
`Attempts`, so an old thread can't set it for the retry. A search that means to stop calls `skip_remaining_items`.

Requiring that each share is asked until its end would not depend on who has stolen what. But it would refuse programs that run every item, such as one that
takes the only item of `share(1)` and returns.

**Tests.** `shares_that_are_left_early` in tests/python/half_done.py, and `CCalls.ALoopThatIsLeftEarlyMustSaySo`. The program `phases` of tests/python/workers.py
committed after it had zipped two shares; those are now empty.

**Cost.** A deliberate `break` needs one more call. Each loop and each phase takes the event loop's lock once more.
