# `oncue up` trusts another user's folder

**How it showed.** Another user made `/tmp/oncue` first. `oncue up`, as root, emptied a file that a link there led to, and ran the cluster
with that user's secret.

**Who found it.** The review of `98c567c`.

**Cause.** Nothing asked who owned a folder, a secret or a lock, and locks were opened with `File::create`, which follows a link and
truncates.

**Fix.** `oncue-files` opens all three, and the results that commands write. It refuses what is another user's, and any path with a step
that another user has made in a folder that is open to all. [The rules](../../docs/security-reference.md#files) let root still look after
`/etc/oncue`.

At first a step that was missing passed. By reading, its owner could then move it aside for each check, and back for what followed. Now only a path's last step may be missing
from an open folder, and for a folder or a secret not even that.

**Test.** `a_folder_that_another_user_has_made_is_refused_and_no_file_is_harmed`, and all of `crates/files/tests/private.rs`.

**Cost.** A folder that one user has run `up` in is refused to another, root included. A few system calls for each step of a path when such
a file is opened; not measured.
