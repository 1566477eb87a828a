# A voter on a slow link received the same entries again and again

**Found by** an independent test of storage, with a voter 5 MB behind on a link of 100 kB/s.

**How it showed.** The leader sent 19.5 MB in 200 s, and the voter did not catch up.

**Cause.** Ratis gives up an append after 3 s, and sends it again on the same stream, behind the first copy. Its sender then blocks on the full stream and sends no heartbeat,
so after 10 s we replaced the connection and lost what was in transit. A new test showed the reverse too: if only the appends' connection stalled, heartbeats kept it from ever being replaced.

**Fix.** Ratis's timeout for appends is 3 minutes; votes and leadership transfers keep 3 s. `FollowerAppender` replaces the connections when an append has taken 10 s longer than it would at 32 kB/s.
Smaller appends were no option, because one entry may have 3 MiB.

**Cost.** Ratis keeps a timer of a few hundred bytes per request for 3 minutes. An append of 4 MB on a dead connection is repeated only after 2 minutes, if heartbeats still pass.

**Tests.** `SlowFollowerTest.sendsAnEntryOnceOverASlowLink` and `replacesAConnectionOnWhichOnlyAnAppendHasStalled`.
