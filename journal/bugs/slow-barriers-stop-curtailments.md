# Read barriers over 200 ms stopped all curtailments

**Found by** the capacity model, on a saturated link, and by an independent test with a slow disk.

## Cause

A curtailment may be sent only within 200 ms of the start of a completed barrier. A slower barrier completes with its window already closed.

## Fix

A node cannot lengthen its window alone: the node that acknowledges a cancel must outwait it, or P4 breaks. So the window is part of the replicated state. A node whose barriers have all
been late for 3 s commits a window of 2 s, the barrier's own timeout. A gateway reads the window after its barrier. A barrier that misses a cancel has therefore read a window that was
committed before the cancel, which the acknowledging node knows. That node also keeps the long wait until the entry that shortens the window is 14 s old.

A fixed window of 2 s would have been simpler, and would have delayed the acknowledgement of every cancel by 1.8 s.

## Cost

While barriers are slow, and for a minute or more after that, acknowledgements take 1.8 s longer. Releases are sent as early as before. If only a follower's barriers are slow, the leader
shortens the window each minute, and that follower lengthens it again.

## Tests

`ControlLogTest.lengthensTheSendWindowWhileBarriersAreLateAndAcknowledgesOnlyAfterIt`, and `FreshnessTest.curtailsDevicesWithinAMinuteWhileBarriersTake250Millis` for the gateway.
