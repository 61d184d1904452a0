# A resume did not compare code that was gone before the library looked

**How it showed.** A program took a number from a library that it unloaded at once, or from a file that Python ran and dropped before `import epocharray`.
That code was changed during a stop, and the resume exited with 0 and a mixed answer.

**Cause.** The worker asked the loader only before each phase and commit, and had no hook in Python before its import.

**Fix.** The launcher preloads one small library (src/launcher/hook). It has a `dlclose` that notes what is loaded, and it adds an audit hook to Python before any file runs.
A process that lacks that library, and is Python or has unloaded anything, says so in a piece of code. If one of the run or of its resume does, the resume is refused without `--may-differ unloaded-code`.
At first, having the library was itself compared. That kept a host out of its job if only its wrapper set `LD_PRELOAD`, even with a program that unloads nothing. The fault `fail_reads_for_good` of tests/promises showed it.

| Option | Why not |
|---|---|
| `dlclose` in libepocharray | Python loads that late and locally, so ctypes and cffi would call glibc's. |
| `LD_AUDIT` | It sees every load. But it lives in a namespace of its own, from which it can reach neither Python nor the worker without tricks. |
| A `sitecustomize` | It is a second mechanism, must find and run the site's own, and is lost to `-I` and to any wrapper that sets `PYTHONPATH`. |
| Refusing whenever the loader's counters show an unload | glibc, MPI and every failed `dlopen` count too. This is now only the way out for a process without the hook. |
| `PySys_AddAuditHook` in the library's constructor | Tried. `python -X dev` changes its allocator afterwards, and crashes when it frees the hook. So the hook is added when Python first opens a file of code. |

AddressSanitizer refuses to start behind a preloaded library, so ours turns that check off by `__asan_default_options`. A check found that a program with its own such function could then not start, so the launcher also adds to `ASAN_OPTIONS`. The scan of the garbage collector's objects is gone.

**Left.** A library that was opened with `RTLD_DEEPBIND` calls glibc's `dlclose` itself. Without the hook, a worker's restart within one job does not compare unloaded code.

**Tests.** `unloaded`, `run_before_the_import` and `dropped_the_hook` in tests/cluster/test_what_a_run_used.py, and `sanitized_c_program` in tests/install.
