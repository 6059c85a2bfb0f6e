# Reaching etcd

**The problem.** Whoever can write the map's key can make servers delete data. Our first client posted JSON to etcd's HTTP
gateway, with no TLS and no login. That gateway also cannot take a user's name from a client certificate.

**The choice** is `etcd-client`, over rustls. It costs tokio, tonic and rustls in every program that follows a map in etcd, so
it is a feature of `oncue-fleet` and `oncue-names`.

**Its build script runs `protoc`,** and oncue must build with Rust and a C compiler alone. Only the last of these was built.

| option | |
|---|---|
| set `PROTOC` in `.cargo/config.toml` | It must name a file that exists before anything is built. `raft` reads the same variable, and panics unless the version is 3.x. |
| keep a copy of `etcd-client` with its generated code | We would be its maintainers. |
| patch `tonic-prost-build` with [a stand-in](../crates/protos/src/lib.rs) that uses `protox` | Under 100 lines, and `etcd-client` itself is unchanged. If its build script changes, the build fails at once. Cargo applies a patch only in the top workspace, so a program that turns the feature on repeats one line, or installs `protoc`. |

The stand-in first described services with `tonic_build::manual`, which gives each one name. etcd's `KV` needs two.

**One endpoint at a time.** The library can balance over all endpoints, but a frozen member still accepts connections, and
would get its share of calls. So we keep one connection, to the member that answered last, and give each member three seconds.

**Tokens.** The library can renew a token when a call fails as unauthenticated. But etcd refuses a watch inside a stream
that has opened well, and a changed password needs its file read again. So we use one rule instead: a call that fails on the
kept connection is tried once on a new one. A connection for every call would be simpler still, but each login makes etcd run
bcrypt, and every node renews its watch twice a minute.

**An etcd with authentication off refuses a login, and we do not go on without one.** An etcd that has lost its data has lost its
users too, and is open to anyone who can connect.
