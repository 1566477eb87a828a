# A feeder showed no excess if every device reached its duration limit before the end

**Found by** the property test of amends, in 123 of 302 seeds, once it had feeder limits.

**How it showed.** An event of 60 minutes on one feeder took all of its devices, whose limit was 50 minutes. The plan had a rebound of 167 kW, and no excess over a limit of 1 W.

**Cause.** Feeders divide the rebound by the devices that are curtailed at the end. There were none, so no feeder had a part.

**Fix.** If only released devices will rebound, feeders divide it by those. A running event takes them from its selection, since its pools no longer have them.

**Cost.** Such an event can need `confirm`. A feeder's rebound before the end is still not planned.

**Test.** `FeederShareTest.showsTheExcessOfDevicesThatAllReachTheirDurationLimitBeforeTheEnd`.

## Still open: released and curtailed devices in one event

An independent test had 60 thermostats that reach their limit on one feeder, and one water heater without a limit on another. The heater's feeder showed the whole rebound of 76 kW as its excess, and the thermostats' feeder showed none.
While any type has curtailed devices, a type without them has no part.

Weighing types by the sum of both energies was considered, and not tried. Released devices peak earlier than curtailed ones, so it could lower a correct excess in any event that rotates. A fix needs a curve for each of the two sets, and a check against a true load.

`FeederShareTest.showsTheExcessOfReleasedDevicesWhileAnotherFeederHasCurtailedDevices` is expected to fail.

## The property test

`AmendedEventPropertyTest.followsTheScheduleAndShowsExcessesWhileFeederLimitsChange` plans on a copy of each cell. The excesses must be those of the limits and fractions that the region has accepted, and the feeders must account for the region's whole rebound.

| Mutant | Failing seeds of 62 |
|---|---|
| A delivery omits the fractions | 23 |
| A cell's snapshot loses the limits | 37 |
| New fractions keep the regions of the old ones | 4 |
| Without this fix | 32 |

Two first versions of the check were wrong. A feeder's rebound depends on its limit, which chooses its window. And under a controlled return, held feeders rebound less than their part of the region's peak.
