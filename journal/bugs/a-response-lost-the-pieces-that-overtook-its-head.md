# A response lost the pieces that overtook its head

**How it showed.** On four separate machines, 3% of reads took 20 ms longer than the rest, and a quarter to a half of the pages were whole. Bare UDP lost nothing there.

**Who found it.** [A run on those machines](../sixty-four-machines.md), and then a trace of each slow call behind a delay line.

**Cause.** Each datagram that arrives wakes another sleeping core, so two read one socket, and the later datagram may be handled first. The caller dropped `Data` that came before its `Reply`, and asked again only after a timeout.
The server had kept no copy, so the read then started over. On one machine a segmented send arrives as one piece, so no rig showed it.

**Fix.** An attempt keeps such pieces, up to its first grant, until its `Reply` comes.

**Test.** `a_response_whose_pieces_overtake_its_head_takes_one_round_trip`.

**Cost.** An attempt's record is 24 bytes larger, and a call in a batch has no such record. A server still drops the part of a prefix that overtakes its `Announce`, which befell up to 1 call in 1,000.
