# Issuing again locked servers out of their credential

**How it showed.** `secret issue` changed its folder from 750 to 700. Servers that read there kept their last credential, so a revoked workload still wrote.

**Who found it.** An independent model's test.

**Cause.** The folder was claimed as a data folder is.

**Fix.** One that exists keeps its readers, and loses only the right of its group to write.

**What was rejected.** Leaving the mode wholly alone: whoever can write there can swap a credential.

**Test.** `issuing_again_keeps_the_readers_of_the_folder`.

**Cost.** Others can list the names in a folder that a plain `mkdir` made.
