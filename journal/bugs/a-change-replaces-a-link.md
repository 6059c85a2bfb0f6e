# A change to a map or a secret replaces its link

**How it showed.** Each server reached one shared map and secret through symbolic links. `oncue secret rotate` exited with 0, and the leaked key still worked. In a drain each steward made a private map of its link, and the drain never ended.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** Readers followed the link, and writers renamed a new file over it.

**Fix.** Writers follow it too, and take their turns beside the file itself. A link to anything but a plain file is refused. So is another user's link, unless the file is that user's too, so root cannot be led to replace what that user could not.
A second tester found that a rotation's lock still lay beside the link. It is now beside the file.

**Test.** `a_change_through_a_link_reaches_all_who_read_the_file`, `another_users_link_leads_a_change_only_to_that_users_file`, `a_rotation_through_a_link_waits_for_one_of_the_file_itself`.

**Cost.** The writer needs the right to write in the folder that the link leads to.
