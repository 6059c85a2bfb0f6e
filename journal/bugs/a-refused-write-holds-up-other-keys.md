# A refused write holds up other keys

**How it showed.** Behind 20 `noreply` sets that a full cache refused, none of 30 overwrites that fitted had run after 15 s, and every `flush_all 2` got `out of memory`.

**Who found it.** A model that tested the gateway of `0be6ce6b`.

**Cause.** A refusal put all patient writes to rest in one backlog, with the refused ones first. Only deletes and immediate flushes were brought forward.

**Fix.** Refused writes wait in a backlog of their own, with the writes that must follow them, and all others go on. A delayed flush is brought forward as an immediate one is.

The writes that it passes must not land after it. Counting them as superseded would hide a loss, since they would have been read until the flush was due, and a later flush can put that off. So they fail, and are logged.

**Tests.** `a_write_that_a_full_shard_refuses_holds_up_only_its_own_key`, `a_delayed_flush_passes_refused_writes_which_then_never_run` and `writes_keep_their_keys_order_while_a_shard_is_full_now_and_then`.

**Cost.** Every `noreply` write is now sent to a full shard once, where only the oldest 128 were. Not measured. A delayed flush fails the refused writes before it, even if there would have been room for them within their minute.
