# A very large decrease settles slowly (open)

**Found by** the closed loop.

**Symptom.** Six minutes after a decrease by 90% in minute 20, the shed is about 330% of the new target.

**Cause.** It is the controller, not the appliances: after a cancel at that time, the shed passes the new target within 2 minutes (`DecreaseStudy ... cancel`, seeds 31 and 32).
Rounds release nothing more while the largest rebound of the earlier releases could still arrive, and that is written off only after 5 to 7 minutes.

**Tried.** After a large decrease, moving the largest outstanding release toward the expected one, by the decrease's share of the scale, both in the limit on releases and in
the reserve. These seeds were not used to design it. Figures are shares of the new target, before and with the change:

| Fleet, devices, seed | Decrease, minute | After 6 minutes | Lowest | Standard error |
|---|---|---|---|---|
| `field`, 100,000, 31 | 90%, 20 | 327%, 170% | 99.5%, 96.4% | 10% |
| `bimodal`, 100,000, 31 | 90%, 20 | 340%, 197% | 97.7%, 97.5% | 11% |
| `slow`, 100,000, 31 | 90%, 20 | 370%, 217% | 101.0%, 95.5% | 10% |
| `field`, 400,000, 32 | 80%, 10 | 265%, 221% | 97.7%, 96.3% | 3% |
| `field`, 400,000, 32 | 90%, 10 | 492%, 385% | 102.6%, 99.7% | 5% |
| `physical`, 200,000, 32 | 85%, 7 | 109%, 109% | 91.2%, 92.3% | 6% |
| `steady`, 200,000, 32 | 85%, 7 | 106%, 106% | 99.5%, 99.5% | 0.3% |

It removes up to two thirds of the excess, but the lowest shed is lower in five of seven runs, by up to 5.5 points, and the target is still not reached in 6 minutes.
`FieldControlTest.staysAboveNineTenthsOfLoweredTarget` failed with it. Too little shed harms the grid more than too much, so it was left out.

Only the reserve's half of that change, on `field` with 50,000 devices, seeds 31 to 33 and 90% in minute 20, gave 306%, 293% and 296% after 6 minutes instead of 343%, 320% and 322%.
The lowest shed moved by +0.9, -1.9 and -0.6 points. That is far from the target too, so it was left out.

The dip to 78% after a decrease by 98% is 1.2 standard errors of the measured shed (18% of that target), so no controller on these reports can exclude it.
The status shows that error as its margin, and now also [the releases that are outstanding](live-interval-too-narrow.md).

**Test.** `LargeDecreaseTest.nearsNewTargetWithinSixMinutes`, expected to fail.

Whether the shed rises again after it has reached the new target is [measured separately](decrease-reserve-without-rebound.md).
