# An event without curtailed devices at its end got the longest restore window

**Found by** an independent test of [another fix](released-devices-have-no-feeder-excess.md).

**How it showed.** Every device reached its duration limit before the end, on a feeder with a limit. The window grew from 6 minutes to 2 hours, and the planned peak stayed at 76.2 kW.

**Cause.** If no window keeps a limit, the one with the lowest peak is chosen. A longer window is simulated in longer steps, whose means hide the peak of a falling rebound.

**Fix.** If the model has no curtailed device at the end, the shortest window is chosen. The excess still shows.

**Cost.** With even one curtailed device, the longer steps can still lengthen the window.
By reading: the center asks for no longer window if no region needs one for the whole target. If that target exhausts every region early but their shares do not, the event keeps its default window and shows the excess, as before that other fix.

**Test.** `FeederShareTest.needsNoLongerWindowIfAllDevicesReachTheirDurationLimitBeforeTheEnd`. Without the fix the plan asked for 8 hours at load ratios of 0.2 and 0.4. At 0.6 and 1 the bug did not show.
