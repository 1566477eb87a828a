# The ramp-out of an event that another follows was too small

**Found by** the comparison with the simulator's truth: -7.8% of the event's shed against a true -11.0%. The check was then taken out of the test.

**Cause.** The next event's window takes the interval, and its handover adjustment gives back the first event's part. The first event adjusted only its window, so that part was in no result.

**Fix.** In method version 5, the adjustment also covers the ramp-out. No settled figure changes.

**Test.** `EventAccuracyTest.verifiesTheTrueShedOfTheWindowAndTheRamps` checks the ramp-out of `AFTER_RESTORE` again.
