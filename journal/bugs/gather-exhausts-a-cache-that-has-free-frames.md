# `gather` threw CacheExhausted although the program had pinned nothing

**How it showed.** With all but eight frames taken as scratch, every gather of 2,000 records failed.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A gather starts more loads than there are free frames. A load that found all frames pinned could not tell the other
loads' pins from the program's, and threw.

**Fix.** The library's own pins are counted (`BriefPin`), and a task that needs a frame waits for them to end.

**Test.** `LargeCalls.AGatherNeedsOnlyAFewFreeFrames`.

**Cost.** None.

**Independent check.** On each of three workers, three threads gathered for 15 s while two others pinned the whole cache again and
again. Every call gave the right values or threw CacheExhausted. None hung.
