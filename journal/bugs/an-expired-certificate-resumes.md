# An expired certificate resumed its session

**How it showed.** A client of TLS 1.2 whose certificate had expired was served by both gateways, if its new connection offered the old session.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** Only TLS 1.3's tickets were off. rustls kept its cache of sessions, and checks no certificate when it resumes one.

**Fix.** A gateway with a client authority keeps no sessions.

**Test.** `with_tls_only_the_authoritys_clients_get_in` offers a session of TLS 1.2, which must not be resumed.

**Cost.** Such clients make a whole handshake for each connection, as those of TLS 1.3 already did.
