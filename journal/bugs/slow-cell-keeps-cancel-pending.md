# A cell whose disks were all slow kept a cancel pending

**Found by** an independent test of replication, on this code and on 0.2.0. With fsyncs of 1.0-1.1 s on three voters and a few opt-outs per second, a cancel stayed `pending` for the 45 s that were watched, and the region was `unreachable`.
On this code the devices were released. At 700 and 850 ms the cancel was acknowledged after 3.9 and 3.4 s.

**Cause, by reading.** Each delivery has the call timeout of 4 s, of which the long send window takes 2.1 s. Every retry appends again and waits as long. Status calls time out in the same way.

**Not tried.** A timeout that grows after each failed delivery. It must not delay a cancel after a partition heals.

**Test.** `ReconciliationTest.acknowledgesACancelThatARegionCommitsMoreSlowlyThanTheCallTimeout` is expected to fail. It shows the timeout with a scripted region, not the slow disks.

**Fixed since.** [A later entry](slow-cell-confirms-nothing.md) has the four causes and their fixes. The test passes.
