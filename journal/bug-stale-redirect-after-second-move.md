
## A regression

An independent test of this fix found 7 of 38 devices that missed a cancel. The first region redirected them to the third as soon as the second had released them. The third was down, and only the second had their release.

The earlier regions now wait for the adoption. The third region can still fail right after that, so the agent and the example device also keep the list that a redirect replaced, and try it before the bootstrap nodes.
Firmware of 0.2.0 keeps that gap. `SiteLossTest.redirectsADeviceToTheRegionWithItsReleaseUntilTheNextHasAdoptedIt` and `MovedDeviceTest.returnsToTheRegionThatCurtailsItAfterARedirectToOneThatIsDown` show both parts.
