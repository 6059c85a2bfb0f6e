# A flood's neighbour that grows loses calls

This is open.

**How it showed.** In simulation, a service goes from 10% to 20% of its host while another there is flooded. It loses its calls in 96% of the pages that call both.

**Cause.** Growth of over 15% in a neighbour is taken for a surge of whole pages, which are then shed whole, however little of the host the neighbour uses.

**Fix.** None has been tried. The plan is to apply that cutoff only to a neighbour that is over its guaranteed share.

**Test.** `a_flood_sheds_no_call_of_a_neighbour_that_grows_within_its_share`.
