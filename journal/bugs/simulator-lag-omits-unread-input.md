# The simulator's reported lag omitted unread input

**Found by** an independent test of overload.

**How it showed.** A loaded run reported a `scheduling_lag_max_ms` of 297, while the checkers forgave rows a lag of up to 2,252 ms.

**Cause.** The histogram had only tasks and timers. A loop whose tasks are behind reads no input, which moves its lag into the sockets.

**Fix and cost.** Each pass that leaves input unread records the time since the sockets were last empty, and the text report prints the maximum.
A pass is one sample however many datagrams wait, so the percentiles still mostly describe tasks and timers.

**Test.** `EventLoopTest.reportsTheLagOfUnreadInput`.
