# An earlier named run passed for done after its input had changed

**Found by** an independent check of the default settings.

**How it showed.** The sweep exited with 0, and the answer was still that of the old file.

**Cause.** An earlier run kept only its command and its state.

**Fix.** It keeps the digests of its files too, and `look_up_run` compares them.

**Test.** `an_earlier_named_run_is_not_done_if_its_input_has_changed` in tests/cluster/test_same_inputs.py.

**Cost.** After the program is mended in the middle of a sweep, its finished runs need the printed `--may-differ`. The ledger's record grows by at most 40 KiB, beyond which the oldest runs lose their digests.
