# A former region counted the readings of a moved device that had returned to normal

**Found by** rerunning an independent test of the request history, which had passed before [moved offline devices](moved-offline-device-unpaid.md) were credited.
North counted 7 intervals after the move for 3 of 34 moved devices. South counted none of them, and the devices were paid 0 Wh for 2-3 Wh of shed.

**Cause.** A reading without a status went to the former region for a whole lease after a move that ended a curtailment. The rule guessed from the device's last release time,
which later events change. Nothing recorded when the device had learned of the move.

**Fix.** Each adoption stores a `Handover` in the control log, with the time until which the device may obey an earlier owner. That is the end of the lease, until a confirmation lowers it:
the source's, which its reply to the release carries, or the destination's, which the leader commits. Uploads without a status, imports and corrections all compare with this one time.

| Option | Verdict, by reasoning |
|---|---|
| Take a reading that arrives in a backlog for an outage | Resent readings, and an outage just after the move, look the same |
| Only the destination's confirmation | An online device reaches it seconds after the acknowledgement, and the interval that starts in between would still go back |
| Only the source's confirmation | A device that returns after a minute would be charged 14 minutes of rebound |
| Keep a copy of each forwarded reading in the new region | If the device returns, its copy is the first value and hides the marked one |

The guard against a second payment is unchanged, and uses no confirmation: the new region pays for nothing between the move and its first selection.

**Cost.** A release of recently curtailed devices makes one more query of the observations. For a lease after such an adoption, the leader scans its devices at each check for waivers.
Each move adds about 30 bytes to both regions' state.

**Tests.** `ReadingForwardingTest.forwardsReadingsWithoutStatusOnlyUpToTheConfirmationAtTheSource` and `...AtTheDestination`, and `ControlLogTest.datesTheConfirmationOfAReleaseInTheTransferRecord`.
