# Commands during a reconnect storm

**Problem.** While 900,000 devices return and a leader loses power, commands must reach the worst region in 4 s (p95), and
returning devices must hold their state in 3 s. [storm-backlog.md](storm-backlog.md) has the readings. Each figure is from one run.

## Pushes to offline devices

On separate machines, the cancel in the second storm took 6.6 s (p95) in the storm's region, where the dispatch took 2.4 s. 180,000
of the curtailed devices were offline. Both their nodes pushed to them from the same queue and retry budget as the standby pushes
for the dead leader's devices, and unanswered pushes earn no budget. We found this from the code and the arithmetic, not from a trace.

| Option | Verdict |
|---|---|
| A higher fixed retry rate | Failed the congestion test, which limits pushes while every confirmation is late |
| A last queue that may use the budget above a reserve | It would still spend what first pushes had earned, before the standby's delay ends. Not measured. |
| **A last queue with its own fixed budget** | Chosen. It holds silent sessions and attempts after the fourth. |

At first a device that returned without noticing its outage could get a curtailment late, because its heartbeat was not answered
while a push was queued. Its contact now withdraws that push, and the heartbeat is answered.

## Syncs behind commands

With strict priorities, a device that returns during a burst waits for the whole burst, times out, and changes nodes. With 3.6M
devices on 23 cores and two bursts inside one storm, returning devices took 5.7 s (p95).

So a shard that saw over 100 returning devices a second gave syncs every second turn. We estimate that doing so always would
cost 9% of the reach time, for keepalives that nobody waits for. The whole `reconnect-storm` at 5M (e422ba8) then gave 2.7 s. That
scenario has one burst per storm, so the two figures do not give this change's own gain.

## What still failed

`storm-burst` returns 450,000 devices within 2 s. At 5M on one machine (e422ba8) the machine stayed saturated long after that, the
kernel dropped about 900,000 datagrams in the first 10 s, and returning devices took 20 s (p95). Our reading is a feedback loop:
replies queue for longer than a device's first timeouts, only the replies to its last two attempts count, and after four timeouts it
starts a handshake with another node.

We tried letting a returning device's first three timeouts double again. The one run was far worse (61 s), but it says nothing about
the change: the machine needed 16 cores instead of 10 for the same idle traffic before the storm began. It does show that with
that much less CPU, this storm also delays commands, to 27 s in the worst region. The change is not kept. [retry-collapse.md](retry-collapse.md) has the
remedy, which also replaced the rule above.
