# A thread that read an attribute made a replacement worker repeat a creation

**How it showed.** A program that calls `sync` itself had a monitor thread, which read attributes. A worker was killed, and the job ended "out of step": only its replacement wanted to create an array.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The main thread worked out a creation of the saved setup. Before it came to pass over that, the monitor's question made the program catch up, so the creation looked new.

**Fix.** A creation that equals the next saved edit is passed over, whether or not the program has caught up. A new one has a higher id.

**Test.** `SavedSetup.ACreationThatACatchUpOvertakesIsStillPassedOver` in tests/unit/worker/setup_test.cc.

**Cost.** None.

**Independent check.** The test fails without the fix. By reading: ids only rise, so a creation that is worked out after the catch-up can't equal a saved one.
