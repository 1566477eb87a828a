# Large requests filled the log ahead of a cancel

**Found by** a lead of an independent stress test, which `fault-tests/route_limits.py` reproduced. While 690 clients sent moves of 40,000 devices, a cancel got status 504.

**Cause.** The budget for bodies admits over 15 such requests at once. Each became an entry of 2.6 MB, and the cancel waited behind all of them. A region's own exemptions did the same.

**Fix.** `LargeRequestGate` lets one request above 64 KiB into the log at a time. The others wait outside it for 10 s, and then get status 429.

**Measured** once each with 300 clients. The nodes and the clients shared four cores of a busy machine, so the times are rough.

| Load | Slowest cancel before; after | Status 504 before; after |
|---|---|---|
| Opt-outs at a region | 13.3 s; 4.6 s | 0; 0 |
| Key rotations | 8.1 s; 2.3 s | 13; 0 |
| Moves | 2.9 s; 6.0 s | 9; 0 |

With 60 clients the gate made no clear difference, and more of the load got status 429. It does not bound the time that parsing the bodies takes from a cancel.

**Test.** `LargeRequestGateTest` covers the gate, and `CenterReplicaTest` its use at the center. Only the script shows the bug on real processes.
