# A tonic channel ignores some deadlines

**How it showed.** A client's own deadline was replaced by the handler's, or by the channel's default. A call whose message never came stayed open for ever.

**Who found it.** The review of `98c567c`.

**Cause.** `Context::adopt` overwrote a deadline, the channel looked only at timeouts, and its clock started once the message was whole.

**Fix.** The earliest deadline holds, and it is fixed before the message is waited for. The gateway's own timer for that is gone, and with it `Channel::timeout_of`.

**Test.** `a_channel_in_a_handler_keeps_the_time_that_its_client_spares`, `a_clients_deadline_takes_the_place_of_a_channels_default_timeout`, `a_call_that_sends_no_message_ends_by_its_deadline`.

**Cost.** Not measured.
