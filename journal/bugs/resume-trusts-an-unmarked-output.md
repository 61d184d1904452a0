# A resumed program took an unmarked file of its output's name for that output

**How it showed.** A program wrote `near.npy`. Another run's output was copied over it, without its extended attributes. The first program was resumed, and exited with 0.

**Cause.** Two guesses stood in for the contents: [a mark in an extended attribute](resumed-program-claims-another-runs-output.md) for programs, and [size and time](resume-claims-another-runs-output.md) for commands.

**Fix.** Both are deleted. Each item that writes adds its bytes to a checksum, which is a sum, and so rides on the saves as a reduction and counts once whatever is aborted. The creator adds the format's own bytes.
A resume checks the last file of each name when its replay is over. Each worker reads some of 1,024 lanes before each attempt at the first new phase, or at the end, so the commit or last barrier proves that all lanes were read.
A program's own edit can't be told from a foreign file, so the user declares it, in `EPOCHARRAY_CHANGED_OUTPUTS`.

Not chosen: reading the file back, which would double a clean run's traffic; a CRC, whose pieces combine only in order; a phase for the check, which can't be put among saved ones.

**Test.** `test_a_resumed_program_knows_its_last_output_from_another_runs`, `test_a_resumed_command_claims_only_the_output_that_it_wrote` and their neighbours in tests/cluster/test_resumed_outputs.py.

**Cost.** One multiplication for four bytes written. A resume reads its finished outputs once. The program's lines between the skipped phase and the next one run before the check, and may see the foreign file before the job fails.
Of an output that version 0.1 began, only the size was compared, until the check below. The outputs of a loop's forgotten steps are not checked.

**Found by** an independent check of the operator's tools.

**Independent check.** The former bug's script passes. The worker that was reading the one damaged lane was killed or paused, before a phase and at the end, and another found the damage. A program that catches the refusal, or calls `sys.exit(0)` or `os._exit(0)`, still fails its job. So lines that have read a foreign file never lead to exit code 0.
[Three cases did end with 0](resume-passes-an-unchecked-output.md), and are mended. A loop's forgotten outputs stay unchecked: they were right when they got their names, and may be moved or replaced afterwards like any finished file. A program that reads them back has an outside input.
