# A periodic box could take a worker past its bound on memory

**How it showed.** `test_many_threads_keep_the_bound_in_a_periodic_box` failed now and then. The worker peaked at 93 to 97 MiB, where 96 are allowed and 0.1.0 took 86.

**Found by** that test, once the program's code had grown by another MiB.

**Cause.** While it tried out meshes in memory, a worker kept the masses' waves beside each mesh. Both took 10 MB, outside the cache.

**Fix.** Waves of more than 5 MiB are made again for each mesh. The peak is 92 MiB in five runs. The time that this costs was not measured.
