# What no reader of an input can see

**The problem.** An input with two readings is refused. Three have only one reading that can be seen, and are stated as limits in docs/guarantees.md.

**The box of rows that NumPy has copied into a plain array.** Stored rows carry their box in a subclass of `ndarray`. `np.asarray`, `Generator.choice` and `permutation` ask a subclass nothing,
and `np.column_stack` of single columns gets plain arrays. Their result is byte for byte an array that the user might have made, so a search takes its space to be open.

| Option | Outcome |
|---|---|
| Keep the header through `__array_function__` | Done wherever NumPy asks, now also for `hstack` and `column_stack` of cut rows |
| Once a process has read rows with a box, make all plain points need `box` or `open=True` | Rejected. A call's outcome would depend on which cells of a notebook, or which library, had run before. It would also miss rows that were saved and loaded in another process. |
| Put the box in the dtype's metadata | Not tried. NumPy documents it as not reliably kept. |

Each search says whether its space is periodic, so the loss shows in what it prints.

**A piece of another run whose ids prove nothing.** If it has no ids, or just those of the piece that it replaces, no byte marks it.
Ids that are all the same, or that must wrap around, are as good as none. [The check](bugs/piece-of-another-run-passes-as-data.md) finds every other repeat within a kind.

**A lone remark that looks like names.** `# made by hand` above three columns has the shape of what `numpy.savetxt` writes. A search then finds no coordinates, unless the remark has their names.
