# Accepting stalled each time that the table of descriptors doubled

**How it showed.** The connection that took a gateway to 512, 1,024, 2,048 or 4,096 descriptors had its outcome after 58 to 73 ms, and others after 41.

**Who found it.** The audit of `98c567c`.

**Cause.** In a process with threads the kernel waits out a grace period when it grows that table, and the one task that accepts waited with it.

**Fix.** Both gateways grow the table to its full size before they listen.

**Test.** `a_gateway_has_descriptors_for_all_its_clients_before_it_lets_one_in`.

**Cost.** One such wait at the start, and 8 bytes of the kernel's memory for each place in the table.
