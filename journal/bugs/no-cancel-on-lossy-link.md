# Two devices on lossy links were sent no cancel for 200 s

**Found by** an independent test of the device protocol, in one run with two moves, a killed leader and a power loss. Its history was not kept.

**Reproduction.** 300 curtailed agents per condition in simulated time, with 25% loss and 40 ms to 6 s of delay each way, and no pushes. These are the slowest releases:

| Condition | Agent of 0.2.0 | Keeping its nodes |
|---|---|---|
| Unnoticed outage | 59 s | 59 s |
| Every node restarted, without and with release tokens | 84 s, 42 s | 84 s, 42 s |
| Primary failed | 51 s | 51 s |
| Primary and standby failed | 135 s | 135 s |
| Moved; outage and failed primary | None in 340 s | 101 s |
| Moved; every node restarted | None in 340 s | 102 s |

**Cause.** Only moved devices of 0.2.0 exceeded 200 s. Loss made them [give up their nodes](moved-device-gives-up-its-nodes.md), which is fixed. That fits the run, but does not prove that its two devices had moved.

**Faster repetitions.** A curtailed device repeated a request every 5 s at most, because a whole fleet at a higher rate would [sustain an overload](../retry-collapse.md). Slow links are few, so a curtailed device
whose smoothed round trip exceeds 0.8 s now repeats every 1.5 s. These are 3,000 devices per condition, as p99 and slowest:

| Condition | Every 5 s | 1.5 s above 0.8 s (chosen) | 1.5 s if the timeout estimate exceeds 1.5 s |
|---|---|---|---|
| Unnoticed outage | 43 s, 62 s | 27 s, 57 s | 22 s, 32 s |
| Every node restarted | 66 s, 115 s | 41 s, 105 s | 36 s, 48 s |
| The same with release tokens | 31 s, 69 s | 18 s, 48 s | 14 s, 20 s |
| Primary failed | 51 s, 87 s | 41 s, 55 s | 42 s, 65 s |
| Moved; outage and failed primary | 92 s, 121 s | 61 s, 121 s | 50 s, 114 s |
| Moved; every node restarted | 77 s, 122 s | 50 s, 79 s | 40 s, 73 s |

The last rule is better here, but one reply that waits 1.5 s for an election meets it, so a whole fleet could. With the chosen one, the capacity model's `power-loss` had the same times as before, and the p95 of `uneven-storm` changed by 0.3 s at most.

**What remains.** On such a link 44% of the exchanges fail, so `n` attempts all fail with the probability 0.44^n, and no rate gives a bound. The lease is the only one.

**Tests.** `SlowLinkCancelTest`. Its two conditions with a move exceed its limit with the agent of 0.2.0, and a limit of 30 s is expected to fail. `RetryPolicyTest.repeatsFasterOnlyOnASlowLinkWhileItHoldsACurtailment`.
