# A backup replaces a text that begins with its own words

**How it showed.** `oncue backup FILE` overwrote a one-line script that began with `oncue backup`.

**Who found it.** A model that wrote none of the code found it.

**Cause.** The guard against replacing other files compared only those 12 bytes.

**Fix.** It asks for the whole first line, with a format's number and the line's end.

**Test.** `a_text_that_begins_with_the_same_words_is_no_backup`.

**Cost.** None.
