# A worker that called `exit(3)` in a loop could end with SIGSEGV

**How it showed.** `test_exit_with_the_job_alive_gives_the_programs_own_code[3-1]` got 139 in four of six runs. The core showed the loop's thread in `HMAC`, on a lock that `exit` had freed.

**Cause.** `listen_tcp` tells OpenSSL to register no exit handler, but OpenSSL heeds that only before its first use. A worker now takes digests of its input files' states before it listens.

**Fix.** OpenSSL is told as the program is loaded, so the order of its uses does not matter.

**Cost.** None. A process that has used OpenSSL before it loads the library, as Python may, still has that handler, which then runs after all that were registered later.
