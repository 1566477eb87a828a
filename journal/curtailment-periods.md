# One record of when a device may have been curtailed

## Problem

Three parts of the system each reconstructed what a device had done. The verifier read the sequence number in a reading and, without one,
guessed an outage from the length of an upload. Program limits were counters that a selection charged and a waiver refunded. The device status replayed revisions.
So 61 Wh of shed were paid 12 Wh if a meter system imported the readings before the device uploaded them, and an offline device could lose its rest.

## Invariant

1. **Containment.** Whichever commands a device receives, and whenever, it curtails for an event only within that event's logged periods.
2. **One source.** Each issued curtailment opens a period. A renewal extends it. Only a logged confirmation of a later command shortens it, and only from that entry's time on.
3. **Nothing else is asked.** Credit, season counts, rests, duration limits and a device's `Until` are functions of the periods. A reading contributes its energy alone.
