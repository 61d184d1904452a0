# An independent check of checkpoints and their readers

Its findings are in [bugs/](bugs).
