# A flood's neighbour that grew lost calls

**How it showed.** In simulation, a service went from 10% to 20% of its host while another there was flooded. It lost its calls in 96% of the pages that call both.

**Cause.** Growth of over 15% in a neighbour was taken for a surge of whole pages, which are then shed whole, however little of the host the neighbour used.

**Fix.** Only the use that is also beyond the neighbour's share of the cores counts towards that cutoff. The share is the scheduler's: its guarantee, and an even part of what nobody is guaranteed.

**Test.** `a_flood_sheds_no_call_of_a_neighbour_that_grows_within_its_share`, and `a_neighbour_that_grows_beyond_its_share_serves_only_pages_that_can_be_whole`.
The older tests of growth now give their neighbour no share, so that they still test what they did.

**Cost.** A host cannot tell such a neighbour from a surge, so in a surge it now serves more calls of pages that have a hole. We simulated `steady` on four servers of four cores, with a step to 1.2 times its rate for 1.4 s, which is about 1.7 times their capacity.
Over four seeds, 29 to 32% of the run's pages were whole, where 39 to 44% had been, and 10% more calls were answered. Started cold into an overload, it made no difference. Not measured on real cores.
