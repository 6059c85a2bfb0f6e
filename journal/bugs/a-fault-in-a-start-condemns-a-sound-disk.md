# A fault in a start condemns a sound disk

**How it showed.** A disk that had lost nothing was marked as damaged, so its replicas would count as lost. It took one failed `open` of the stamp, or a power cut in a server's first start.

**Who found it.** The test that [fails each file call in turn](../each-file-call.md).

**Cause.** Any error in reading the stamp passed for a damaged stamp. And a first start wrote the stamp before it had flushed the name of `log/`, so a power cut could leave a count of flushes with no log.

**Fix.** Only a stamp that is missing, short, corrupt or on a bad sector counts as damaged. Any other error fails the start. The folder is flushed before the stamp is written.

**Tests.** `no_fault_in_a_start_spoils_a_sound_disk`, `no_fault_in_a_first_start_spoils_the_folder`.

**Cost.** None.
