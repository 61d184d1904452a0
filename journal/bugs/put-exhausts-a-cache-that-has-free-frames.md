# `put` threw CacheExhausted although the program had pinned nothing

**How it showed.** With most of the cache taken as scratch, a put of many blocks failed, though some frames were free.

**Cause.** It took up to 16 frames at once, by the size of the whole cache, and they counted as the program's own pins.

**Fix.** It writes one block at a time, as `get` reads. A source that lies in the cache is copied first, since it may be a read
checkout of the records that are replaced.

**Test.** `LargeCalls.APutNeedsOnlyOneFreeFrame`.

**Cost.** A long put enters the loop twice for each block, where it entered about once.
