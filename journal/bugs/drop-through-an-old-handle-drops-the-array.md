# In Python, a drop through an aborted attempt's handle dropped the array

**Found by** a test that makes every kind of change through an old handle.

**How it showed.** A task of an aborted attempt called `drop` on its handle from `phase.on(x)` during the retry, and the array was gone.

**Cause.** The binding opened the array again by its name, to drop a saved tree's parts with it. That lost the handle's attempt.

**Fix.** It drops the handle itself.

**Test.** `suspended_work_of_an_aborted_attempt` in tests/python/half_done.py.
