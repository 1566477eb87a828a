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

That fix caused two regressions, which an independent test of payments found:

- An event that was cancelled kept the intervals of its offline devices as its rebound, which nobody pays, although the next event commanded them: 10 Wh were paid for 50.
  The model checked only the window of the event that a device obeyed. Now a window precedes a ramp, and a ramp a rebound, and the model requires that an interval
  which an event commanded in its window counts in some window.
- We had accepted that every reading without a status might be a curtailment. That charged a short emergency's rebound to the event that it displaced, for all such
  devices, online or not: -263 Wh for 675. Now the lease counts only if one entry of the readings log holds the readings from the release on, and not those from before the lease.
  An online device uploads each interval by itself, and an import reaches further back. This evidence does not depend on the energy.
  Requiring a reading of the release's own interval failed the original case, whose devices had just booted and had none.

**Cost.** A further read of the event's intervals, and of a lease before them, for devices that events share.

**What remained** was fixed later: [devices that are moved while offline](moved-offline-device-unpaid.md), and [periodic uploads and backlogs in parts](uploads-without-status.md).

**Tests.** `ResultParticipantsTest`, and the simulation's checks that a curtailed or commanded interval counts for some event.
