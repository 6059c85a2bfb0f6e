# Short messages take a hundred times their size

**How it showed.** Eight Go clients that sent messages of 4 bytes to a slow handler filled a gateway, and some were ended. Each unread download of 2-byte messages took 7.5 MiB of its host, and 70 had the host close a connection that others shared.

**Who found it.** A model that wrote none of the code found it.

**Cause.** Go sends a frame for each message. HTTP/2 keeps about 256 bytes for a frame, and its window counts only the payload.

**Fix.** One gatherer, which the gateway and the forwarder both put before HTTP/2, joins the short frames of a stream whose reader is behind. [The design](../streams-under-load.md) has the options.

**Test.** `unread_frames_of_one_byte_take_little_room_and_all_arrive`, `each_stream_gets_its_bytes_in_order_whenever_its_reader_catches_up`. The first replaces a test that asked for such a stream to be ended.

**Cost.** One more copy of what the gateway reads, and two of what the forwarder reads. Up to 4 KiB for each stream that is behind, which the gateway does not count. Padded frames are not joined, and are charged for as before.
