# A resume missed an edit of an imported module

**Found by** an independent check of the default settings.

**How it showed.** It gave 604, where the two versions give 10 and 1000.

**Cause.** Only the files on the command line were inputs.

**Fix.** The first 64 of its own modules that a Python program has imported when it joins are inputs too. So they are also compared between hosts. Installed packages, this package, later imports and shared libraries are not.

**Test.** `a_resume_compares_the_programs_modules` in tests/cluster/test_same_inputs.py.

**Cost.** After a harmless edit of a module, a resume needs `--resume-changed`, as for the script.
