# An empty or absent TMPDIR stopped a command

**How it showed.** A command without `--dir` ended with "filesystem error: temp_directory_path", which names neither the variable nor the folder.

**Fix.** An empty TMPDIR means /tmp. One that names no folder is refused by name: /tmp in its place might be memory, or too small.

**Test.** `test_an_empty_tmpdir_is_none_and_an_absent_one_is_named` in tests/cluster/test_launcher.py.
