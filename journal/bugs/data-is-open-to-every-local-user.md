# Any local user can read the data, and keep a server down

**How it showed.** User 65534 read a saved value in the log. It also locked the data folder, so that the server would not start, and the
map's lock, which hung `oncue cluster drain`.

**Who found it.** The review of `98c567c`.

**Cause.** Folders and files had the umask's modes, and whoever can open a file can lock it.

**Fix.** Data folders are made 700, or closed to that when a server opens them. Locks, maps and results are made 600. `oncue serve` and
`oncue up` also set their umask, for the files that libraries make.

**Test.** `all_that_a_cluster_keeps_on_disk_is_closed_to_other_users`, `whatever_is_made_is_closed_to_others`.

**Cost.** A backup that runs as another user can no longer read the folder. A volume that anyone can write to needs a folder inside it, or a
`chmod`.
