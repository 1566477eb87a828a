# An offline device's shed was paid to nobody after another event took it over

**Found by** the deterministic simulation, whose model was then given an exception for it, and reproduced by an independent test of client histories: devices shed
78 Wh and were paid 20.

**Cause.** `IntervalOwnership` followed the commands as the region gave them. A device that never received the second event's command went on obeying the first, and
its intervals after the second's end counted as that one's rebound.

**Fix.** Each reading carries the sequence number that the device had applied, and the store already kept it. Method version 3 considers only the assignments and
releases up to that number. Both events read the same first value, so they agree at any cut. The model's exception is removed.

**What failed.** The sequence number alone left the original case unchanged, because its devices send no status, as the protocol allows. It also lost the interval in which
a device returns and receives the release. Now an interval that no event commanded, and whose reading reports a curtailment or has no status, belongs to an event whose
lease may still have run. We rejected deciding by the energy, which would select low readings and overpay.

**Cost.** A further read of the event's intervals for devices that events share. If a device sends no status and the second event is shorter than a lease, up to 15 minutes
of its rebound count against the first event.

**What remains.** A device that is moved while it is offline also keeps obeying for the rest of its lease. Those intervals belong to its new region, where no event commanded it.

**Tests.** `ResultParticipantsTest`, and the simulation's check that a curtailed interval counts for some event.
