# A suspension stopped the send window and region time

**Found by** reading. It was not reproduced on a machine that really suspends.

## Cause

`System.nanoTime` stands still while Linux is suspended. A resumed node took an old read barrier for a fresh one, and served an old time until its next clock sample.

## Fix

A server's monotonic time, and the deadline of its votes, now include suspensions. Each read compares the wall clock with the monotonic clock, and after a jump takes
the length of the suspension, if any, from `/proc/uptime`. A step of the wall clock alone changes nothing, as the guarantees require.

A hypervisor can also freeze all clocks of a guest without its kernel noticing. No clock shows that before something steps the wall clock, and a write to a socket can come first,
so no fix in the process is possible. Treating each such step as a suspension would only shorten the effect, and make every step of a wall clock an outage.
`RegionClockTest.isInvalidAfterItsMachineWasSuspended` remains as an expected failure.

That rule was later tried: a forward step of the wall clock made region time invalid until the next agreement. The expected failure then passed, but `takesTimeFromServingPeersAfterRestart`
failed. After a step of all wall clocks, a restarting node finds no valid peer, and so does not take its time from them. The rule was dropped.

## Cost

One more clock read per read of the monotonic time; not measured.

## Tests

`SuspendAwareTickerTest`, with simulated clocks.
