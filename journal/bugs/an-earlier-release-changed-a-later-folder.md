# An earlier release changed a folder of a later format before it refused it

**How it showed.** After `cluster upgrade`, `0d5881fc` was started on a folder with a map file from before the upgrade. It exited with the right error, but had rewritten the stamp and cut the log's last file.

**Who found it.** The test that rolls a cluster from the real released program, before format 13 was released.

**Cause.** A format from the map was saved only in the log's latest identity. The check that comes before any change reads the `owner` file and the log's *first* identity.

**Fix.** The `owner` file is raised before the log, and never lowered.

**Test.** `format_13_is_written_only_once_the_map_has_it_and_then_keeps_an_earlier_release_out`.

**Cost.** One more small file is written, once. On a full disk that is left for the next scrub.
