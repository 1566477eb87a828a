# Failed seeds of the deterministic simulation

A seed replays only at its commit.

## Seeds at d28e4255

Of 11,415 new seeds, these 5 failed. All but the last pass at that commit with the changes below.

| Seed | Cause | Change | Directed test |
|---|---|---|---|
| 7128074 | [The product](early-finish-shows-scheduled-hard-end.md) showed the scheduled hard end of an event that had finished early | It shows the finish | `EarlyFinishTest` |
| 7147780 | The model was wrong. A version was published at 83 s, in a ramp-out that lasted until 323 s, and its region was then lost with its archive. That version stays the newest, so the reading from 120 s cannot enter it. One check knew that rule, and the next did not | The second check omits the readings after the window that a lost version lacks | `ResultModelTest` |
| 7157989 | The simulated approver was wrong. A held event's end passed, so each approval was rightly refused. The request stays open for an hour, and 44 random answers included no rejection | The approver rejects a request whose approval has failed | `ApprovalTest.refusesAClosedRequestForGood` and `refusesARequestThatNobodyApprovesInTime` have both ways out |
| 7192835 | Two causes. An exempt charger had left a rebuilt region, which must assume a lease for 15 minutes. [The product](exemption-acknowledged-before-equipment-release.md) kept an unrelated import `pending` for it. The exemption itself rightly stays `pending` that long, and the model allowed 10 minutes | An import awaits only its own devices. The model waits for that lease, only while an answer names unreleased equipment | `ConnectorEndToEndTest.keepsAnExemptionPendingUntilItsReleaseIsConfirmed`, `EquipmentReleasesTest.countsUnconfirmedEquipmentWhileALeaseOfALostCellMayRun` |
| 7202865 | [The product](restored-center-accepts-refused-amend.md) restored an amend without its refusal | The refusal is copied too. That changes the seed's course | `RestoredRefusalTest` |

## Seeds from 9300001 at 03d987f3

Three of 1,000 failed, and each passes at that commit with its correction alone. Seeds 9300869 and 9300933 repeat 7157989.

In seed 9300709 the model was wrong. It compared an amend's total of 69 kW with the approval threshold of 40 kW. South had cancelled the event at its own API, so only north's 35 kW were commanded, which is what the [threshold bounds](../approval-bound.md).
The model now omits a share that the other region has cancelled. `EventModelTest` has the case.

## Seeds from 7000000

Each of the first three failed at 44df8a5a, and was traced there.

| Seed | Cause | Change | Directed test |
|---|---|---|---|
| 7000403 | `device show` called a device confirmed and curtailed after its lease had ended. The rule inferred the receipt of renewals from the last contact, and assumed leases of 10 minutes. This lease was shorter, for the ramp limit. | The rule uses the confirmed index and the device's own lease. The seed passes at its commit with that alone. | `DeviceStatusReaderTest.withdrawsTheConfirmationOfADeviceThatIsHeardButReceivesNoRenewal` |
| 7002406 | The model was wrong. North had no quorum from 75 to 185 s, so it logged no release for the gap at 118 s. The model took the device for commanded throughout the next interval, although its command had expired at the gap. | A command ends at a gap that the region had in force. The check of curtailed intervals is unchanged, and a second reader accepted the change. The seed passes at its commit with that alone. | `EventModelTest` |
| 7000832 | North archived a cancel at its own API, and was lost before the center had merged it. The rebuild counted two later amends as accepted, and merged the cancel only afterwards. No device was affected. | The rebuild's entry carries the restored cell's unmerged cancels. Lowering the accepted revision at the later merge would race with the amend's answer. The added call changes the seed's course, so only the test proves the fix. | `EventReconciliationTest.refusesAnAmendAfterARegionalCancelThatOnlyTheArchiveHad` |
| 7004287 | The sweep's own heap limit of 600 MB. It passes with the launcher's 1 GB. | None | None |

## Seed 5460338 at 3b7c496a

`south-device-4` was curtailed throughout the interval from 420 s, but no result had a share of it. We had suspected the curtailment periods or the sealing. The payment was right, and the model was wrong.

An amend at 153 s made a gap from 418 s. The restore window of 88 s gave the device its return at 493 s. No ramp is settled, and a result excludes every whole interval of a gap.
The model required that exclusion, and also a share of each curtailed interval, so no result could pass both checks. They meet only where a device's return comes a whole interval into a gap.

`ResultGaps` now defines a gap for the second check: a request that was sent before the interval's end asked for it, and the result excludes it for every treated device.
The check of commanded intervals became stricter, because a later request no longer excuses one. With that change alone, the seed passes at its commit.
`EventStepsTest` has the case, and passed before the change. A result still reports the unsettled shed of only the first ramp-in and the last ramp-out.

## Seed 92 at 92d2723e

Acknowledged readings stayed in an outbox. North committed the release of `north-device-3` at 51 s. Its second entry, which ends the period, follows only
while the center's call waits, and the center was lost first. The merge of that commit (`DeviceRecovery`) found the released device in north's state, ended the period
itself at 3,600 s, and told only south. North's period stayed open, so it refused every reading after the release, and south routed each to north again.

We had guessed that north's list ended earlier, and that its rebuild mattered. Neither was so.

The restore from the archive had already removed the cause: the release is archived before it is sent, so the restored center repeats it, and the source ends the period.
`RebuiltOwnershipTest` has the case, which fails at 92d2723e. The simulation now compares each cell's lists with the center's.

## Fixed

| Seed | Commit | Cause |
|---|---|---|
| 5470131; 6002035 | bc4d1aba; 7b59fe19 | A paused connector wrote a charger's earlier lease after an amend, within the 8 s that the link allowed. It now [allows 0.5 s](../connector-link.md#a-paused-or-cut-off-process) |
| 79 | f0583ef9 | A cell that was rebuilt without its archive reused a result version that the center had not collected (P8). Deleting the merge had removed the jump of version numbers, which an empty cell still needs |
| 5320076 and others | e3e8a085 | The simulated log reported no members, so each node took itself for a sole voter, and one wrong wall clock set region time |
| 5310236, 5320258; 4010109, 4010064 | e3e8a085; be37712c | One region had finished the event before its scheduled end, so the cancel skipped it, and the center showed that region's scheduled hard end. The center now logs the region time of a finish. All four pass at their commits with that change alone. We first attributed the last two to a refused amend, but reporting that amend's hard end in the region did not make them pass |
| 4010020 | be37712c | After a reboot, an offline device started a displacing curtailment before its rest was over. 49a8b3c7 had fixed the agent |
| 4010105 | be37712c | Region time was 1.5 s ahead, as in 5320076. This seed and the last pass with 27c96d13 and 49a8b3c7 |
| 5310163 | e3e8a085 | The simulated charger's adapter threw on a push that it could not attribute, and so dropped a command. dbd15f2a had fixed the simulation |
| 2000291 | 671a7102 | The P5 checker required an offline device to follow a gap that a later amend added ([details](../event-steps.md#changed-checks)) |
| 3050172 | e04c1c53 | The same |
| 3040032 | e04c1c53 | A displacement carried a `not_before` that had just elapsed. The device interrupted its curtailment for 417 ms, until the lower bound of its clock reached that time |

The sweep at e04c1c53 ran 1,007 seeds, in six ranges that start at 3000000, 3010000 and so on. Only the two above failed.
