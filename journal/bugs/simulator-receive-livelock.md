# A simulator loop that fell behind never caught up

**Found by** a benchmark of 5M devices that collapsed, and traced in a run of 350,000 devices on 2 cores.

**How it showed.** After a burst of commands, the simulator's heap filled, it only collected garbage, and no device got another command.

**Cause.** The loop read input however far its tasks were behind. Each datagram became tasks, and late confirmations made the nodes repeat their pushes.

**Fix and cost.** A loop whose tasks are 100 ms behind reads no input. The [journal](../overload-collapse.md) has the runs.

**Test.** `EventLoopTest`.
