# Two tests got one port

Found by CI.

## How it showed

`a_pause_fails_no_flush_for_a_value_that_is_known_to_be_older` ended with a reset connection. Its gateway had exited with "is in use", so the test had been talking to another test's.

## Cause

Eight places asked the kernel for a port, closed it, and then started a program on it. The kernel could give the port to a neighbour in between, for a listener or for an outgoing connection.

## Fix

`oncue_testing::free_address` keeps a socket bound to the port, which never listens, and all those places use it. The product has not changed, so there is no cost.

A loopback address for each test would do as well, but the tests' certificates name `127.0.0.1`.

## Test

`a_free_address_goes_to_nobody_else_and_can_be_listened_on`.
