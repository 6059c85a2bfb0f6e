# The gateway let clients in before it could serve them

**How it showed.** With etcd frozen, a new gateway's first request had its outcome after 3 s, while a load balancer's check of its port passed.

**Who found it.** The audit of `98c567c`.

**Cause.** It listened first, and then read its map and started its host.

**Fix.** It listens last.

**Test.** `a_gateway_lets_no_client_in_before_it_has_its_map`.

**Cost.** A port that is in use is reported a little later.
