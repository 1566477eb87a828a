# Timeouts and retries on the device

**Problem.** On the poor links of `uneven-storm` (22% loss each way in bursts, 450 ms median delay), a few devices did not connect for
9 minutes. In the [capacity model](../docs/internals/simulator.md#capacity-model), returning devices held their state after 21 s (p95) and made 6.4M handshakes.
Both came from the rules of [retry-collapse.md](retry-collapse.md): five timeout classes that doubled up to 20 or 60 s, and a session discarded after four timeouts.
A device in a silent outage thus threw away both sessions, and needed two exchanges in a row on each when it returned.

**Roofline.** After a lost exchange, the next on such a link fails with a probability of about 0.58. The slowest of 30,000 devices
therefore needs about 18 attempts, 25 with a handshake, and 35 if one of its nodes is dead. No exponential backoff fits that into 60 s.
So the timeout must stay short, and something else must limit the load: a token bucket at a granted rate.

## Each rule alone

One rule at a time was changed in acfb7af0. All times are simulated. Poor links are `PoorLinkTest` with `-Dgridshed.deviceCount=30000`, against a minimal
node. The storm is `simulate-capacity storm-burst --set scale=100`. The overload is `simulate-capacity overload --set shard_cores=1 --set scale=400`.

| Variant | Slowest poor link connects | With a dead primary | Storm: state, p95 | Backlog, p95 | Handshakes | State after a fivefold overload, p95 |
|---|---|---|---|---|---|---|
| Released rules (storm: with the earlier gateway) | 232 s | 334 s | 21 s | | 6.4M | |
| acfb7af0: timeouts up to 1.5 s | 44 s | 57 s | 3.5 s | 33 s | 0.21M | 10.5 s |
| Up to 2 s | 42 s | 83 s | 3.6 s | 33 s | 0.21M | 8.7 s |
| Up to 1 s, 64 tokens | 31 s | 51 s | 3.1 s | 33 s | 0.21M | 14.8 s |
| Only the last attempt's reply counts | 53 s | 78 s | 3.6 s | 33 s | 0.21M | |
| Four timeouts discard a session | 68 s | 87 s | 3.8 s | 32 s | 1.8M | |
| The standby does not wait for the primary | 26 s | 110 s | 4.7 s | 68 s | 0.25M | |

A maximum is one device, and moves by 10-30 s with the random sequence: an earlier build of the 2 s variant had 71 s in the first column.
With the earlier gateway, the 1 s variant never recovered from the overload. With that gateway and starved processors (`shard_cores=1`, `fleet_cores=5`),
2 s beat 1.5 s in the storm, 11 s against 16 s. We chose 1.5 s for the tail.

## What the real fleet found

`uneven-storm`'s largest storm ran on separate machines at 78d5085b: 912,000 devices returned, with a p95 of 2.0 s. But the slowest connected after 72 s, and
one backlog was unfinished after 189 s. Our test had immediate credit and a 10 s grant. With a 30 s schedule, a 20 s grant and a
leader's failure it showed a cause: the dead node became the standby, whose repetitions used up the burst and then took every new token.
An upload that had lost one datagram starved. Now burst tokens serve the primary only, and an upload repeats at least once per keepalive interval.

For the slowest connection, only links that are slower than the timeout repeat every second. They are few, so the fleet's load hardly changes.
A fleet of only such links would behave as the 1 s row above.

| 30,000 poor links at 9d686b9c | Connected: p95 | Slowest | Backlog durable, slowest | Released rules: slowest connected |
|---|---|---|---|---|
| Boot | 11.3 s | 51 s | 59 s | 224 s |
| Link returns | 7.0 s | 33 s | 35 s | 232 s |
| And the primary is dead | 11.7 s | 50 s | 53 s | 334 s |
| And all nodes have restarted | 16.5 s | 45 s | 48 s | 192 s |
| And uploads start after 30 s, and a node fails | 8.5 s | 57 s | 78 s; 166 s before the fix | |

## The price, and what is left

- A device that never noticed its outage has only its keepalives. On these links its first one arrives after 29 s (p95), 48 s (p99) and 122 s (slowest).
  Meeting 60 s there would take several times the idle traffic.
- The median device on a poor link needs 7 s after a restart of all nodes, and needed 3.6 s: it first tries the sessions that it kept.
- While no node answers, a third of the attempts are hellos to other nodes. After a power loss, some devices are therefore outside their rendezvous order until they rebalance.
