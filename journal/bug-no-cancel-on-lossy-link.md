# Two devices on lossy links were sent no cancel for 200 s

**Found by** an independent test of the device protocol, in one run with two moves, a killed leader and a power loss. Its history was not kept.

**Reproduction.** 300 curtailed agents per condition in simulated time, with 25% loss and 40 ms to 6 s of delay each way, and no pushes. These are the slowest releases:

| Condition | Agent of 0.2.0 | Now |
|---|---|---|
| Unnoticed outage | 59 s | 59 s |
| Every node restarted, without and with release tokens | 84 s, 42 s | 84 s, 42 s |
| Primary failed | 51 s | 51 s |
| Primary and standby failed | 135 s | 135 s |
| Moved; outage and failed primary | None in 340 s | 101 s |
| Moved; every node restarted | None in 340 s | 102 s |

**Cause.** Only moved devices of 0.2.0 exceeded 200 s. Loss made them [give up their nodes](bug-moved-device-gives-up-its-nodes.md), which is fixed. That fits the run, but does not prove that its two devices had moved.

**What remains.** On such a link, 44% of the exchanges fail, and a device repeats one every 5 s at most. Faster repetitions would [sustain an overload](retry-collapse.md), so the tail of a minute or two stays.

**Test.** `SlowLinkCancelTest`. Its two conditions with a move exceed its limit with the agent of 0.2.0.
