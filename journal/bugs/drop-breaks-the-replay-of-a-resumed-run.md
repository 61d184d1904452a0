# After `epocharray drop` and `--resume`, a later replay failed

**How it showed.** An operator dropped an old result to make room, and the resumed program created an array of that name. A
replacement worker still saw the old array, and failed the job. So did every further `--resume`.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The run saved only its phases, so a replay never learnt of the drop. The resumed workers had seen it only by chance.

**Fix.** A sync that is no phase, and changes the catalogue of a run with saved phases, saves the catalogue under the ordinal of
the next phase. Every replay shows it from that point on.

**Test.** `test_a_replay_sees_an_operators_drop_where_the_resumed_run_did` in tests/python/test_setup.py.

**Cost.** A new optional field in the metadata: one catalogue for each place in a run at which it was changed so.

**Independent check.** 90 random programs of phases, loops and changes of the catalogue were stopped, mostly had an array dropped, were resumed, often
lost a worker, and were replayed to the end. Each replay saw the catalogue that its phase had saved, and each store equalled that of a run without
faults.
