# A worker with a tiny cache passed its bound on memory, because the code had grown

**How it showed.** Under four million scattered claims, a worker with 4 MiB of cache peaked at up to 37.1 MiB, where 36 are allowed. It did so in four of five runs.

**Cause.** Its resident code had grown by 1.2 MiB since 0.1.0, which had about that much room. Its heap was as before.

**Tried.** Having the linker drop unused functions took 0.7 MB off the program. With that, and 3 or 2 MiB for claims in place of 4, the worst of 16 runs was still 35.8 and 35.9 MiB.

**Fix.** A cache of under 8 MiB gets no bounce areas for its disk. They took 4 MiB, for buffers of at most a few hundred KiB. Workers with larger caches still have 1.2 MiB less room than they had.

**Test.** `test_memory_stays_bounded_under_millions_of_scattered_claims`, unchanged.
