# A byte order mark, or two joined files, dropped an authority

**How it showed.** A gateway whose file of two authorities began with a byte order mark started, and shut out the first one's clients. If `cat` had joined two files with no newline between them, the second was lost. A chain with a mark lost its first certificate, and the error blamed the key.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** PEM's parser skips every line that does not begin with `-----BEGIN`. The gateways and etcd's client each handed it the raw file. An authority whose DER did not parse was skipped too.

**Fix.** `oncue_files::read_pem` reads every PEM file. It finds each section wherever it stands, and refuses the file if one is damaged. Finding sections anywhere could have brought back an authority that someone had turned off, so a line that begins with `#` stays a comment, and other text before a section's start is refused. `read_text` does the same for TOML and secrets: marks, UTF-16, and comments in any encoding. Guessing Windows-1252 for whole files was dropped, since it would have silently changed the names in a file that mixes encodings.

A second model then found that files of two encodings, a part in DER, and a section whose first line was damaged still lost an authority in silence. Those are now refused.

**Test.** `a_section_that_cannot_be_found_is_not_passed_over`, `no_way_of_saving_or_joining_files_hides_a_section`, `a_section_that_is_commented_out_stays_out`, `renewed_tls_files_are_taken_and_bad_ones_leave_the_former_in_use`, `marked_and_wide_files_read_like_plain_ones`.

**Cost.** A file with a damaged section that used to be passed over is now refused. etcd's client still skips an authority that is sound base64 and unsound DER, within tonic.
