# A service of another user gives up when its host restarts

**How it showed.** At about one restart in 2,000, `serve` returned "Permission denied".

**Who found it.** The review of `98c567c`.

**Cause.** The host bound its socket, and only then opened it to other users. A service takes a denial as lasting.

**Fix.** The socket is bound under another name, and linked into place once it is ready.

**Test.** `services_of_another_user_attach_again_after_every_restart_of_their_host`.

**Cost.** The socket's folder must allow hard links.
