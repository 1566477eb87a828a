# The simulator reported violations of P4 that no server committed

**Found by** an independent test of request histories, which starved the `fleet-mqtt` threads around a cancel and captured the packets. The last curtailment
left its node before the acknowledgement, and `scenario run` reported violations. This probably explains the [372 of an earlier run](../datagram-path.md), whose log no longer exists.

**Cause.** A row's time is when its event loop handles the message, and `lag_us` covered only that loop. An MQTT message first waits in a socket for an I/O thread, and then in the loop's queue.

**Fix.** `SocketDrainTracker` runs every 10 ms on each I/O thread, and so knows a time before which all input has been read. A transmission's `lag_us` reaches back to that time.
An idle thread adds up to about 20 ms. Replies to requests that were sent after the acknowledgement get no tolerance, as before.

**Rejected.** A larger fixed tolerance would excuse true late pushes. Kernel timestamps would be exact, but Netty's NIO transport does not expose them.

**Not explained.** Three older reports were blamed on the simulator's lag over CoAP: 17,990 late ends, 116 late pushes and 58 unnamed violations ([final audit](../final-audit.md), [baseline](../baseline.md)).
Their histories no longer exist, so that can be neither proved nor refuted. A `stale-nodes` run with 4,000 devices on four overloaded cores, with a lag of 1.7 s at the 99th percentile, had no violation.

**Test.** The original case, with 3,000 devices and the thread starved for 5 s, now has no violation. `SocketDrainTrackerTest` blocks the thread after a write, and also requires that an idle thread advances the bound.
