# A device that was moved twice lost its region to a stale redirect

**Found by** an independent test of the device clients.

**Symptom.** Devices were moved from north to south, and then to east. With south down and east back from an outage, 73 of 73 stayed curtailed for over 60 s after
an acknowledged cancel.

**Cause.** A move updated only its source, so north redirected to south for good. A device that tried its bootstrap node during the outage replaced east's nodes with south's.

**Fix.** A completed move updates every earlier region of the device. So does a move to the present region, which repairs a device that 0.2.0 moved twice.

**Cost.** One outbox item per earlier region, for which the move does not wait.

**Test.** `SiteLossTest.redirectsADeviceThatMovedTwiceWithoutTheRegionInBetween`.

## A regression

An independent test of this fix found 7 of 38 devices that missed a cancel. The first region redirected them to the third as soon as the second had released them. The third was down, and only the second had their release.

The earlier regions now wait for the adoption. The third region can still fail right after that, so the agent and the example device also keep the list that a redirect replaced, and try it before the bootstrap nodes.
Firmware of 0.2.0 keeps that gap. `SiteLossTest.redirectsADeviceToTheRegionWithItsReleaseUntilTheNextHasAdoptedIt` and `MovedDeviceTest.returnsToTheRegionThatCurtailsItAfterARedirectToOneThatIsDown` show both parts.
