# A resume did not check the outputs of a loop's earlier steps

**How it showed.** Another file was copied over the first step's export, and the resume exited with 0.
Two refusals had the same root: a checkpoint from between two exports of one name, and an output that the input's wildcard matches.

**Cause.** Only the saved phases knew of outputs, and a loop forgets its earlier phases.

**Fix.** Outputs are parameters of the run: see [what a run has used](../what-a-run-has-used.md#outputs). An output that 0.1.0 began has no checksum, and is refused or written anew.

**Test.** The last four of tests/cluster/test_resumed_outputs.py.

**Cost.** About 100 bytes of metadata for each output. A snapshot that was repacked in place needs `EPOCHARRAY_CHANGED_OUTPUTS`.
