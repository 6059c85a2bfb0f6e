# Which peer may confirm a start

## The problem

A server is stopped, and its machine is imaged. The image holds the flush counter in tmpfs, so a start from it looks proved. At `67ca83f` any running peer confirmed that start, also one that had been paused while the server ran again.
So [one restored machine and one crash](bugs/a-stopped-servers-image-answers-wrongly.md) gave old values.

Call the restarting replica A, the peer that is here H, and the silent one G. The question is when H alone may confirm A.

## What cannot be had

Suppose that A stops while both peers are up, and H then stops hearing G. G may be dead. Or H may be cut off, while G confirms a second life of A and saves writes with it, after which G dies and A's image is restored.
H's inputs and A's disk are the same in both cases. So for one disk of A, H and G cannot both have a lasting right to confirm it alone. At least one order of faults must wait.

An image of a *running* server has no start to confirm. If H is cut off from the moment of the image, and G dies before the restore, A and H see only a partition and one death, which must stop no shard. Only a server outside the shard can tell.

## Options

| option | verdict |
|---|---|
| Tell operators to delete the counter before they take an image | Advice is no fix. |
| A peer that heard the previous life end may confirm | Not built. Both may have heard it, which is the case above. |
| A's disk always names one peer, which alone may confirm | Not built. It needs no clock. But A takes a quarter of a second to notice that the named peer is dead, and a crash within that time would stop the shard. Existing tests restart a leader a few milliseconds after a death. |
| A's disk names a peer only while A hears no other. Otherwise a peer may confirm for two seconds after it last knew the shard's state | **Chosen.** |

The two seconds rest on one assumption: no machine starts a server, saves a write, is restored, and starts it again in less. A peer that was paused does not use them at all.
Contact is dated by when H sent the envelope that the other echoes, so messages that waited in a socket prove nothing. Contact with the third counts too, if that had a leader, because two followers never speak.

The right of a named peer lapses when that peer hears a start that A's disk does not list, since A may then have gone on with G.

## A wrong guess

We took the answers of both peers to be enough, since their marks show an old disk. The first run of the new test lost a write all the same.
The forgotten life had helped to commit just one batch, and G crashed before it saved a mark of that. When G came back, A and H elected a log that lacked the batch.

So a replica that both peers confirm supports no log that is behind either peer's, until its own has caught up. If the best log's replica cannot lead, as after a reboot, it gives up its proof and a recovery election decides.

That failed too at first, on seed 91 of the search with proved restarts. The replica announced its disk's new name, and crashed before it had saved it. Its old name then looked like a replaced disk, which made two bad disks. It is now silent until the name is saved.

A small model, `restart_model/confirmation.rs`, then lost the same batch in 12 steps. G and H elect a leader, one of them confirms A for having heard the other, and G dies before H has the batch.
So contact with the third counts only once both logs have an entry of the leader's term. That order was not reproduced in the simulation. Six weaker rules fail in the model.
Seeds 1140 and 1617 of the search at the end of a move then stopped a shard for good. An incoming replica had restarted, and the others needed its vote. One of the two that had to confirm it was on an old disk, knew nothing of the move, and ignored it. A member now answers any such start.

A search that restores one machine from random images, amid crashes, reboots, pauses and partitions, found nothing in 3,000 seeds, with 18,569 restores.

An audit on real processes found three more faults.

- A start on an empty folder used up the named peer's right, so a forgotten mount beside a dead server stopped the shard. A disk that is not admitted now changes nothing.
- So did a start that was killed before its first flush. A disk that names a peer now lists its latest starts, and each is silent until it is on that list.
- With files in place of a machine, the whole cycle took 0.32 s, and 30 of 30 keys were missing. So a server that is told to stop names the first peer that answers it, and then no clock is involved.
  An image of a *killed* server that is restored within two seconds still passes. We took that for the price of surviving a crash just after a death. It was not.

## Making the two seconds a lease

The argument above shows that H and G cannot both have a *lasting* right, or one that takes effect *at once*. It leaves a right that takes effect late.
So A now stays out of Raft for two seconds, and a margin for drift, after one peer alone has confirmed it. By then the other's two seconds are over, and the assumption is true by construction. If the other answers, the wait ends.

That is not enough by itself, since a peer's lease is renewed while it hears A or the third. So each lease is also tied to A's last start: a peer vouches only if the disk lists the last one that it heard, and that the third had heard when they last spoke.

| option | verdict |
|---|---|
| A lease of 0.3 s, so that the wait is short | Not built. A process that took longer to restart would stop the shard until the dead server is back. |
| A long lease for one peer and none for the other | It is the third option above, and stops the shard if the wrong one dies. |
| Shrink the window with the quick pulse | It only lets A name a peer sooner, which it now does. The window is the lease. |
| Delay the confirmation itself | **Built first, and wrong.** A was no witness while it waited, and named no peer. If H restarted then, or A crashed again after H's lease was over, the shard stopped for good. `restarts_one_after_the_other_beside_a_dead_replica_stop_no_shard` showed it. |
| Confirm at once, and keep only votes and acknowledgements waiting. The disk remembers that the wait is owed | **Chosen.** |

A peer that was paused may now use its lease too, since its clock has run on. A stall of a quarter of a second used to cost it that.

No sound rule is quicker. Whatever time H may take to hear a start, G may take too, and A cannot tell a dead G from one that is cut off.
So two tests that wanted writes within 400 ms of a crash that follows a death at once now allow the lease as well. Each keeps its 400 ms for a crash that comes 330 ms after the death.

The model no longer lets any time pass in a restore, and its peers restart. It found a hole that 400 seeds of the simulation had not, in 25 steps: a peer answers a start, restarts, and so forgets that start, but has a new lease by the third.
Our first mend let that peer rest on the image's own start, which it had just heard, and failed in 23 steps.
So a peer rests only on a start that was confirmed, or that it vouched for. Each of the six new parts of the rule is needed there.
That both peers' logs are in step is no longer needed there, since the third's last start shows the forgotten life. The code still asks for it.

## Cost

- If a server is stopped cleanly and the peer that it named then dies, that shard waits for the peer or for `trust`.
- If a server crashes, a second dies, and the first comes back more than two seconds after that, their shards wait for the second or for `trust`. So they do if two die within a third of a second, and only one comes back, that much later.
- If a peer restarts while a server is down, that server needs both peers when it comes back.
- If two die within a third of a second and one is back in time, their shards go on 2.1 s after that.
- Each envelope is about 25 bytes longer, and each flush about 15.
- A replica flushes once when it loses a peer, and once when it has it again.
