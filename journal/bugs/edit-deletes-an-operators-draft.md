# A change to the map deleted an operator's own draft

**How it showed.** `map.toml.draft.2`, written by hand beside the map, was gone after the next change.

**Who found it.** Not recorded.

**Cause.** A writer took every `map.toml.draft.*` for a rival's.

**Fix.** Only a name that ends in 16 hexadecimal digits is.

**Test.** `an_edit_keeps_an_operators_own_drafts`.

**Cost.** None.
