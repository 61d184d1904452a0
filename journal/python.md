# Python: views that can't dangle, endings, and the speed of a slice

## Views

`with x.read(a, b) as view:` hands NumPy a pointer into the cache. Two things pull against each other:
nothing may use that pointer after the release, and a sync refuses to start while a checkout is held.
Python leaves `view` bound after the block, so the plainest program, a `with` and then `job.sync()`,
meets both.

| Option | Why not |
|---|---|
| Release at the end of the `with` | A slice of the view then reads, or writes, whichever block gets that frame next. |
| Release when the last reference goes | Safe, but the variable that is left behind fails the next sync. |
| At the end of the `with`, move the view to a copy if it has one reference | `view = sliding_window_view(view, 3)` also leaves one reference, and that one has a pointer of its own. |
| Copy always | Not zero-copy. |

These were weighed, not built. The first version combined the second and third. A view owned its
checkout, and just before a sync it was moved to a copy, by overwriting NumPy's `data` field, if
`sys.getrefcount` showed that only variables on the stack referred to it. I had argued that a miscount
could only keep the pin. That was wrong: an interpreter that counts one reference fewer, as Python 3.14
does with its borrowed references, hides one slice, and that slice then shows whichever block gets the
frame next. A test that lowers the count reproduces it.

Now safety rests on the lifetime of objects alone: the pin goes when the view is destroyed, and at no
other time. To let the plainest program through, the variables on the stack that refer to a view are
*bound to a copy* just before a sync, as a debugger would assign to them. If the view is still alive
after that, the sync raises an error that says to copy. On an interpreter where the assignment did
nothing, the result would be that error, and never a wrong byte.

A write can't wait for its view to die, since its bytes count as written when the `with` ends. So its
view is an ordinary array, which is copied into the checkout then. The copy is small beside the
checksum, the compression and the two disk writes that follow it.

Two other ways were weighed for reads. A proxy in place of the ndarray needs no look at the stack, but
`isinstance`, Numba and C extensions would refuse it. Giving the frame away to a view that outlives the
sync would need no error at all, but the cache would have to move a dirty block to another frame for it.

## Endings

The launcher restarts a worker that dies and believes one that reports a cause. Python's `atexit` sees
an uncaught exception (`sys.last_value`), but not the exit code. So I first left the job in glibc's
`on_exit`, which is told the code (2e31e0a). All tests passed. Then a longer job had its workers
crash on the way out: statics that were first used after the join are destroyed before that handler
runs, while the worker's thread still uses them. The job even succeeded, by restarting them, which is
why no test had noticed. Now `atexit` leaves the job, and the tests look for crashes that were survived.
The price: `sys.exit(3)` on one worker alone fails the job as a mismatch of steps, as `return 3` does
in C++, and not with its code.

Python runs signal handlers only between bytecodes, and a sync can wait for minutes. Cancelling the
waiting coroutine would leave a half-entered sync whose outcome nobody collects. Instead waiting
threads poll a hook ten times a second, and if a handler has raised, the worker ends the job in the
ledger and stops, which wakes every wait. So Ctrl-C inside the library ends the job, and not only the
call. The last commit stands.

## Speed

bench/slices: two workers each write 256 MiB and sync, then read the other's. Medians [ranges] of nine
alternating runs, in MB/s, on a machine so loaded (load average 130 on 32 cores) that only the ratios
mean anything.

| | C++ | Python | ratio | Python without huge pages |
|---|---|---|---|---|
| write and sync | 195 [19-301] | 196 [48-291] | 1.0 | 192 |
| read from the peer into new memory | 393 [169-615] | 291 [186-374] | 0.74 | 393 |
| read from the cache into new memory | 1,091 [839-1,240] | 6,401 [2,189-8,801] | 5.9 | 1,066 |
| read from the cache into old memory | 6,554 [3,505-11,329] | 8,894 [2,916-11,106] | 1.4 | 7,190 |

A contiguous slice is one `get` or `put` on NumPy's own buffer, so the binding costs nothing here. I
first suspected the timed waits of the Ctrl-C hook for the slower remote read. But with
`NUMPY_MADVISE_HUGEPAGE=0` it equals C++, and the cached read loses its lead: both are the price of
touching new pages, which NumPy asks to be huge. I left NumPy's choice alone. The margin is thin: an
earlier set of seven runs, at a load of 186, gave 146 against 294 for the remote read.

Indexing one element takes 8 us, and a view 3.5 us. A strided write is one `put` for each row, at 1.5 us.

## At a prompt

My first try of the installed package, `ea.knn(job, "stars.fits")[:2]`, was refused: contents can't be
used outside a phase, because a replay would see a later state. A person at a prompt, with no launcher,
is never replayed, so there the rule is lifted (`Job::make_interactive`). A script that runs alone keeps
it, or it would work on a laptop and fail on the cluster.
