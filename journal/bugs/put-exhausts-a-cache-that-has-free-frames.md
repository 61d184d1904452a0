# `put` threw CacheExhausted although the program had pinned nothing

**How it showed.** With most of the cache taken as scratch, a put of many blocks failed, though some frames were free.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** It took up to 16 frames at once, by the size of the whole cache, and they counted as the program's own pins.

**Fix.** Its window is worked out from the frames that scratch leaves, and falls to one block if the program's checkouts leave too
few. A source that lies in the cache is copied first, since it may be a read checkout of the records that are replaced. Always
writing one block at a time was tried: it is simpler, but a long put was about 40% slower.

**Test.** `LargeCalls.APutNeedsOnlyOneFreeFrame`.

**Cost.** A put of a few blocks enters the loop twice more.

**Independent check.** Twelve threads put at once while checkouts held up to 160 of 229 frames, and all was right. With fewer free
frames than threads, they got `CacheExhausted`. The test ran clean under ASan and TSan.
