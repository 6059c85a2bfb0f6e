# A full output made a backup panic

**How it showed.** `oncue backup FILE >/dev/full` saved the file, and then panicked.

**Who found it.** A model that tested the operator's runbooks on real processes.

**Cause.** `println!` panics if it cannot write. `restore`, `cluster found` and `verify` used it too.

**Fix.** They exit with 1 and an error that quotes the line, so it is known what was done. That costs nothing. The lab's commands still use `println!`.

**Test.** `a_command_whose_output_is_full_says_what_it_has_done`.
