# An assignment that raised `CacheExhausted` was saved in part

**Found by** an independent check of the programs' interfaces.

**How it showed.** Open views filled the cache. The program caught the error of `x[5:] = values`, and its sync saved the
first 8,187 elements.

**Cause.** The first block was pinned, and so had a frame. The second got none. A discard that ends within a block did
the same, in every language.

**Fix.** A put or discard of several blocks first makes sure that a frame can be had, so the error leaves no trace. If
another thread takes the last frame after that, the call marks the epoch as half done. To only mark it would have broken
programs that release their views and repeat the put.

**Test.** `changes_in_a_full_cache` in tests/python/half_done.py.

**Cost.** One more turn of the event loop for such a discard, and for a put in a cache so small that it goes block by
block.
