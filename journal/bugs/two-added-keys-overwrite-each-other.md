# Two added keys overwrite each other

**How it showed.** Two `secret add` commands at once both succeeded, with different keys, in 13 runs of 100.

**Who found it.** An independent model's test.

**Cause.** Each read the file and wrote it back. Only `secret rotate` took the lock.

**Fix.** Each step takes it.

**Test.** `no_step_of_a_rotation_is_taken_beside_another`.

**Cost.** A step leaves the file `SECRET.lock`, as a rotation does.
