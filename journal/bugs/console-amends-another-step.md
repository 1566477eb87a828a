# The console showed the peak, and amended another step

**Found by** an independent test of the console. Lowering "2.5" to 2 raised the first step from 1 to 2 MW, and the review listed no steps.

**Cause.** The field showed the event's target, which is the peak before the start and 0 in a gap. The review and its preview took every event as flat.

**Fix.** The field shows the step that it changes, and names its start. The review lists the resulting steps, and previews them.

**Tests.** `event-steps.test.js` and `ConsoleEndToEndTest.createsAndAmendsAnEventWithSteps`.
