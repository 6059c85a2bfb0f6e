# A server on an old disk passed `/ready` without its replicas

**How it showed.** With etcd down, a server that started on an old copy of its folder was ready, although it had since been given replicas.

**Who found it.** The review of `98c567c`.

**Cause.** It took the map in its folder for the last one that it had used.

**Fix.** That holds only if the disk is proved current. Any other start marks the copy as not from etcd, so a later start does not trust it either.

**Test.** `a_server_on_an_old_disk_is_not_ready_until_etcd_says_what_it_holds`.

**Cost.** A server that *reboots* while etcd is down serves as before, but fails `/ready` until etcd is back.
