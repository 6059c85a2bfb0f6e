# A service whose host stops can exit as if it had been replaced

**How it showed.** On a machine with twice as many busy threads as cores, `a_busy_service_attaches_again_after_every_restart_of_its_host` found that its service had exited with status 0.

**Cause**, by reading. A host ends a service's stay by setting a flag and then cutting the socket. If its thread stopped between the two, the thread that listens to the service saw the flag and tidied up, which sent `Released`. That tells a service that a newer one has taken its place.

**Fix.** Only a service that has asked to leave, or has been replaced, is sent `Released`.

**Test.** That one, which meets the race only rarely.
