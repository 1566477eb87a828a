# A command that never arrived earned the credits

**Found by** reading the [roster](../event-roster.md), and then reproduced on the state machine.

**How it showed.** A device that was selected in advance lost its connection before the command arrived, and returned after the event. Its home got $26, although a control that was offline for the same time got nothing.

**Cause.** Every device with a curtailment period took part. This is one case of [a bug that stays open](unconfirmed-command-earns-credit.md).

**Invariant.** A home that was curtailed at any time, also only in a ramp-in or in pre-cooling, keeps its credits. Missing evidence withholds nothing.

**Fix.** A device stores a command's sequence number before it acts, and each reading has the number at its end. A row has the flag `ineligible` only if all of these hold:

- The device was only selected in advance, and was eligible at no start or later round.
- Every interval from its first period to its last has an uploaded reading with no curtailed seconds, and an index above 0 and below that of the first command (`CommandReceipts`).
- It enforces its own expiry. A charger's number is its connector's, which may have lost the response to a profile.
- No other region owned it in the measured range or the look-back, because that region's log has other indexes.

A home and program lose the credits only if none of their other rows earns them. Premises rows have no statuses, so they leave the decision to their region's device rows if those are newer or final.

One run on real processes had 60 MQTT devices whose readings omitted `curtailed_s`. The 8 that had missed their command earned nothing, the 11 that held it while offline earned $26 each, and the export passed `results audit`. Sixty simulation seeds flagged no row.

**Cost.** The credit depends on readings: a run between the first version and the device's upload pays it, and the next run takes it back. A result reads the statuses of each such candidate separately, which was not measured.
Rows of manifest format 4 and ledger lines have one more flag.

**Tests.** `UnconfirmedCommandCreditTest.paysNoCreditIfTheReadingsShowThatTheCommandNeverArrived`, the five tests after it, and `IneligibleRowTest`.
