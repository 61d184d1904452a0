# A scatter from a read checkout of the same rows saved wrong rows

**How it showed.** `with x.read(0, 10) as view: x[::-1] = view` saved 9 8 7 6 5 5 6 7 8 9, with no error. `Array::scatter` from a
read checkout did the same in C++.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A read checkout is the cached block itself, and a scatter writes into that block record by record. It so read records
that it had already replaced.

**Fix.** `RawArray::scatter` first copies an argument that lies in the cache, which is at most one block. Python had a sibling: an
assignment that it cuts into pieces read a broadcast view again for each piece. It now copies a value that shares memory with a
view of the rows that it writes.

**Test.** `Scatter.TheRecordsMayLieInACheckoutOfTheirTarget`, and `assignments_from_views` in tests/python/workers.py.

**Cost.** One copy of a block, for a scatter from a read checkout.

**Independent check.** In Python, a view was assigned to its own rows shifted, reversed, with steps, broadcast and as a
memoryview. All agreed with NumPy.
