# Checks of the fixes to shares, cosmology and input files

**The question.** Do the fixes hold for other inputs than their authors tried? Someone who had written none of them read their code, and used them as a user would.

## Shares, suspended work, cosmology and files

### What broke, and was mended

| Input | What happened | Now |
|---|---|---|
| One id in two pieces of a snapshot whose ids have gaps; any repeat in its gas or stars; any in GIZMO's | It passed. | [Refused](bugs/piece-of-another-run-passes-as-data.md) |
| Sound gas with dense ids, of which a few repeat within a file | Refused | Read |
| An unnamed index that is written as floats, or has a few rows and gaps | It became x. | [Refused](bugs/row-numbers-become-a-coordinate.md) |
| Unnamed points along the x axis, or a lattice whose x runs fastest | Refused, unlike in 0.3.0 | Read |
| The names `id,2MASS_J,2MASS_H` | Refused, unlike in 0.3.0 | Read |
| `fof(rows, velocity=my_array)`, beside GADGET's header at a = 0.25 | 7 km/s became 3.5, although a column of one's own choice stayed 7. | Only the stored velocities are converted. |
| In C++, a `break` and then a second loop over the share | The phase committed without the item. | [Refused](one-loop.md) |

The check of UTF-8 took 1 GB/s. The only faster validator among our libraries is internal to Protobuf. So stretches of 256 bytes of plain ASCII now skip Boost's decoder, at 35 GB/s.
With a variable length the compiler did not vectorize that, and it took 1.9 GB/s.

### What held

- **Shares in Python.** Refused: a retry around `for` over the share or its `iter`, two comprehensions over one `enumerate`, `tee`, `in`, a peek by `next`, a copy, recursion, `takewhile`,
  a `zip` that ends early, `StopIteration` inside `map` or `for_each`, the next share after an exception, and `skip_remaining_items` after a failed `for_each`.
- **Old work in Python.** An old generator wrote nothing through an array, a column, a view that it held open, or the old phase's `for_each`, `share`, `on` and `accumulate`. It can still make an empty array.
- **The ids' new phases.** 16 million particles, half of them compressed, in caches of 32 MiB; half of the ids 0; 2,500 files. Ten runs lost a worker, and four were stopped and resumed, 0.3 to 1.7 s after their start.
  All sound snapshots were read, all with one shared id were refused, and no array was left.
- **Cosmology.** GIZMO's and SWIFT's headers, float32 densities, `--cosmology` given twice, and changes of `Or`, `w0` and `wa` from one output to the next, also through an import.
  Five runs that 0.3.0 had stopped went on in their old universe: two at once, and three, which were refused at first, with `--cosmology Or=0` (and `w0=-1`).
  An array that 0.3.0 imported lacks its header's radiation, and the run says "without radiation".
- **Haloes.** Peculiar velocities came from snapshots, arrays and trees of either release, four kinds of export, h5py's objects, and with `--units`.
- **Arguments.** Of 20 keywords for each of four searches, in memory, from a file and in a job, none that bears on an answer was ignored. Of 21 odd combinations of options, two passed without an effect on the bodies: `--step-accuracy` beside `--dt`, and `--keep` without an output.
  With SIGCHLD ignored, three kinds of failure were raised.
- **Text.** 33 odd first lines and quotes gave what 0.3.0 gives, or something better, except for the names above and for Latin-1.

### What can't be seen

A loop that is entered again at the same place gives the share just the calls of one that has caught its exception, or said `continue`. In Python that takes a stored wrapper, such as an `enumerate`;
`zip(e, e)` over one takes its items ahead. In C and Fortran every call of `ea_next` comes from the same place, as far as the library can tell. In C++ a plain `std::optional` hides an exception, and a `break` in the first item.

### The fault tests that changed with the rule of one loop

The deleted programs wrote from tasks without handles, took batches, or asked from several threads. Each of those is now refused, and a test expects that. `aborts.cc` has become stricter.
The resumed variant of the loss between two passes tested a mark that is gone; other tests resume with a derived array.
Two things that are still allowed had lost their test under an abort: a coroutine that runs the phases, and one that calls `sync` and `recover`. They have one again, in tests/python/workers.py.
