# The last copy is refused after two moves

**How it showed.** The map went from A to B to C, which lost it. `use-etcd` refused the latest `last.toml`, and advised using that very file.

**Who found it.** A model that tested the change which [gave each process one home](../one-home.md), on real processes.

**Cause.** That file names the etcd that its server started with, and A's mark named B.

**Fix.** The command follows the marks, and goes on if they lead to the etcd that it was given. In case B is gone or has another login, its refusal says to use the latest `[etcd]` table.

**Test.** `a_copy_that_names_the_first_of_three_homes_refills_the_last`.

**Cost.** If the map had left C too before C was emptied, such a copy now opens C again, as one that names B or C always could.
