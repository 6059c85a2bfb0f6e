# Reaching etcd

**The problem.** Whoever can write the map's key can make servers delete data. Our first client posted JSON to etcd's HTTP
gateway, with no TLS and no login. That gateway also cannot take a user's name from a client certificate.

**The first choice** was `etcd-client`, over rustls. [A client of our own](#a-client-of-our-own) has replaced it. It costs tokio, tonic and rustls in every program that follows a map in etcd, so
it is a feature of `oncue-fleet` and `oncue-names`.

**Its build script runs `protoc`,** and oncue must build with Rust and a C compiler alone. Only the last of these was built.

| option | |
|---|---|
| set `PROTOC` in `.cargo/config.toml` | It must name a file that exists before anything is built. `raft` reads the same variable, and panics unless the version is 3.x. |
| keep a copy of `etcd-client` with its generated code | We would be its maintainers. |
| patch `tonic-prost-build` with a stand-in, which `67ca83f` has, that uses `protox` | Under 100 lines, and `etcd-client` itself is unchanged. If its build script changes, the build fails at once. Cargo applies a patch only in the top workspace, so a program that turns the feature on repeats one line, or installs `protoc`. |

The stand-in first described services with `tonic_build::manual`, which gives each one name. etcd's `KV` needs two.

**One endpoint at a time.** The library can balance over all endpoints, but a frozen member still accepts connections, and
would get its share of calls. So we keep one connection, to the member that answered last, and give each member three seconds.

**Tokens.** The library can renew a token when a call fails as unauthenticated. But etcd refuses a watch inside a stream
that has opened well, and a changed password needs its file read again. So we use one rule instead: a call that fails on the
kept connection is tried once on a new one. A connection for every call would be simpler still, but each login makes etcd run
bcrypt, and every node renews its watch twice a minute.

**An etcd with authentication off refuses a login, and we do not go on without one.** An etcd that has lost its data has lost its
users too, and is open to anyone who can connect.

## A client of our own

**The problem.** The patch was a wrong guess. A program that depended on oncue by a git URL did not inherit it, and so needed `protoc`. One that repeated it had its own `build.rs` served by the stand-in,
or had the patch ignored if it asked for a later `tonic-prost-build`. No registry takes a patch at all.

| option | |
|---|---|
| etcd's `.proto` files, compiled with `protox` | Not built. It puts a copy of those files in the repository, and a compiler in every user's build. |
| **Write out the messages that we use** | Seven methods and under 500 lines, on tonic's channel. Real etcds check the field numbers: the tests of names pass on 3.4.23 and 3.5.16. |

**Which token to keep.** [The shared lease](names.md#one-lease-and-one-watch-for-each-process) came with the rule that a token is kept until etcd refuses it. Two tests broke that rule, on both versions:

- An etcd that has lost its users takes any token, so running nodes went on using one that was open to anyone.
- A default token names an index of etcd's log, and a member waits until it has applied that index. A restored etcd starts its log anew, so it neither answered nor refused, and names stood still until the test gave up after two minutes.

| option | |
|---|---|
| One token for the process, across connections | Not built, since it has both faults. |
| A login for each TCP connection | It has neither, but a restart of etcd costs a fleet 8,000 hashes even with JWTs. |
| **That, but a JWT is carried over** | The new connection first logs in with an empty name. etcd refuses that without a hash, and in other words if its authentication is off. |

tonic's channel connects again by itself, so ours has a connector that works once. A silence still keeps the connection and its login. So does a missing permission, which used to cost a login at each try, and so does "too many requests".
