# Any stranger got a certificate against which a short secret could be guessed offline

**How it showed.** With the secret `andromeda`, one connection to a launcher and a word list were enough to find it.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A launcher shows its certificate to every caller, and the key in it is a plain function of the secret. Eight bytes were accepted as a
secret, and so was a file that every user could read.

**Fix.** A secret needs 32 bytes, and its file must not be readable or writable by its group or by others. The error gives a command that makes a
good one. That command removes the file first, because writing to it would keep its mode. Length is all that can be checked: a long phrase that
can be guessed is still a bad secret.

**Test.** `test_a_weak_secret_is_refused_with_a_command_that_mends_it` in `tests/cluster/test_hosts.py`.

**Cost.** A job or a `status` with such a file no longer starts. The README's command has always made a good one. A store does not depend on its
secret, so the secret can be replaced between two jobs.

**Independent check.** An empty file, a short word padded with blanks, a link to a file that its group may read, a folder and /dev/zero were refused.
A link to a good file and a pipe were taken.
