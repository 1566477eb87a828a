# A link for equipment that does not speak the device protocol

## The problem

No installed appliance speaks the device protocol. Chargers and vendors' clouds have neither sequence numbers nor `deliver_by`, which are how a
device keeps P1, P4 and P6. A node also holds only 17,700 TCP connections, and every further node is another replica.

## The invariant

1. A connector writes to the equipment only the newest state that it has, and only after a sync behind a read barrier on that same connection.
2. It writes a curtailment at most 0.5 s (to a vendor, 8 s) after the end of the node's send window, as measured on its own monotonic clock.
3. A sequence number is confirmed only when the equipment has accepted it. An exemption is acknowledged only after that, or after the lease.

A process therefore needs no durable state: what it has lost, it reads again.

## Options

| Decision | Chosen | Rejected |
|---|---|---|
| Where adapters run | Separate processes | In the gateway: 100,000 chargers would need 6 replicas, and a parser's defect would stop one |
| The link's semantics | Those of datagrams, in batches: either side drops what does not fit, and the connector repeats | A reliable queue per device, which could deliver a superseded command |
| Freshness | The node states the end of its send window on the connector's clock. It adds the time since a batch arrived to the connector's time in that batch, which is a lower bound whatever the delay | Only `deliver_by`: a paused MQTT connector could then start to send a curtailment 10 s after a cancel's acknowledgement, which weakens P4 for unchanged firmware |
| Exemptions | Each attempt of the request asks the region for equipment that has an open period and no confirmation | Holding the region's answer, as for devices. Answers are recorded in order, so one offline charger would delay all later acknowledgements of its region by up to 15 minutes |
| Who enforces an expiry | The import writes it into the device's record | Deriving it from the connector's kind at the node, which fails once a connector is removed while its devices hold leases |
| Two processes with one charger | The newer connection wins, by its age in each sync | The newest sync: a half-open connection would take the pushes every 25 s |
| Registers | A log entry after the readings. A crash in between makes the next process derive the same interval again | One entry, which would change the chunk format for every device |
| Two processes for one vendor | The configuration allows one per region | A logged owner. A vendor has no fencing token, so it would not stop a paused process either |

## What failed

- **A moved charger got an old release at every reconnect.** A new connection has no confirmed number, so the former region answered with its
  last release, as P4 requires, and only then redirected. Seeds 91 and 195 of the first 25 with connectors showed that release applied after the destination's
  newer state. The first version sent it only while the former region had no confirmation of it, which was not enough. Now the link asks the
  destination first, and uses the newest release of the former regions only if none owns the device.
- **A moved charger's exemption was acknowledged too early** (seed 7018683 at 6fa97fcb, P6). The former region looked for unreleased equipment only among the devices that it owned. It now includes those that left
  before or after the exemption. The destination was right already, because it gets the end of the last lease with the device.
- **P2 cannot compare the content of a charger's commands.** An adapter turns one state into a profile, a shorter profile and a removal. For
  equipment the checker compares the event. The cell's states are still compared on all other devices.

## A paused or cut-off process

**The send timeout.** A charger's adapter first had 8 s, like a vendor's. In seed 6002035, a process was paused from 46.3 to 55.9 s. It then wrote a lease that had been
pushed at 49.2 s, although an amend to an earlier end had been acknowledged at 53.4 s.

| Option | Verdict |
|---|---|
| Grant chargers 8 s in P5, as in P4 | Weakens a promise to fit a defect |
| Delay the amend's acknowledgement by 8 s | We first took this for the only fix. Answers are in order, so a cancel would wait behind it |
| Give chargers the 0.5 s of the MQTT relay | Chosen. A call that misses it costs one sync. The checker's exception in P4 is deleted |

A ramped release keeps 8 s: it only shortens the profile that this connection has set, and under slow barriers it must still get through.
A vendor keeps 8 s, because its requests take up to 35 s anyway. The change alters the seed's history, so `ConnectorLinkTest` has the case.

**Leaving the process.** A charger stayed with a faulty process, and its release waited for the repair. The invariant: a process closes a working connection only if another process can take it.

| Option for a cut-off process | Verdict |
|---|---|
| Close after a timeout | If the cell is down, no process accepts the login, and a charger that keeps expired profiles loses its clear |
| Clear the profile after a timeout | A cell's outage would return all chargers at once |
| Close, and accept the same password again later | Needs a second kind of session, which may write without a sync |
| Close when another process reports ready twice, 3 s apart | Chosen. It does not help a process that reaches no other |

Only the charger can detect a paused process, so the connector sets its `WebSocketPingInterval` to 15 s. The simulated chargers close after one unanswered ping; real firmware may not.
The checker now requires a charger's release within 60 s while any one process works. Before, a fault of any process excused it.

## The simulator

A fleet process has the same limit of open files. Shards already existed, but each follows the timeline by itself, so an exemption could select only
the first shard's devices. The runner now starts workers and calls them over their standard input.

## Measurements

Each is one run, on a shared machine with a load average of up to 400.

| Scenario | Result |
|---|---|
| `many-connections.yaml`, first run | It collapsed: replies missed the send window of 200 ms, and devices kept reconnecting. The relay now allows 0.5 s of transit |
| `many-connections.yaml` | 99,987 of 100,000 connected at the start. At most 18,233 open files were sampled in a process, and about 395 in a node. Reach p95: 10.9 s for the submit, 2.75 s for the amend, 29 s for a cancel with two processes killed. **21 violations of P7** |
| `relay-faults.yaml` | No violation |
| `mixed-fleet.yaml --device-count 30000 --set cluster.center_nodes=1` | Reach p95 of the submit: 1.5 to 1.6 s for CoAP, MQTT and OCPP, 32 s for the cloud. From the tenth minute, 12 of 16 were within 5% of the target, and the other four 5.5 to 5.8% above it. The result was 3.1% low. The run's own checker, which had no bounds for vendors yet, found 40 violations of P4; with those bounds the same history has none |

The five sampled violations of P7 were chargers with 1 Wh too much. `RegisterSeries` then took the first sample within 3 s
after a boundary as its register, such as one at a reconnect; see [the redesign](ocpp.md#registers-before-readings).

## The mixed fleet at its full size

`scenario run scenarios/mixed-fleet.yaml` at 44df8a5a started 21 servers and 9 fleet processes for 300,000 devices, in 26 GB. They averaged 4.4 cores, of 10 that other work shared; the machine's load average was 170 to 560.

| Measure | Target | Result |
|---|---|---|
| Reach of CoAP, MQTT and OCPP, p95 | 2 s | **5.0, 5.8 and 5.7 s** |
| Reach of the clouds, p95 | 60 s | 43 s, and 52 s at the cancel |
| 95% of the target | 5 minutes | In minute 4 |
| Minutes within 5%, from the tenth | 95% | 16 of 16; the worst was 3.2% low |
| Result against the truth | 3% | -1.0% |
| Violations | 0 | **3,894 of P4, and 33 of P7** |

Those of P7 were [discarded samples](ocpp.md#what-failed). The cells held over 200 elections, and for minutes most of a region's devices were silent. Status then showed as little as 23 MW against a true 60,
with a margin that covered the difference, and the controller added under 4% of devices.

**The MQTT connectors collapsed.** Only 23% of their devices had the cancel after 60 s, and half of them after 511 s; their leases ended them earlier. CoAP and OCPP had it within 11 s (p95). A device reconnects after
three syncs without an answer. Handshakes share an event loop with established connections, and came from the accept queue in arrival order. So a starved loop answered clients that had already timed out, and made more
of them time out. This is inferred from the code and from the next runs; the first one kept no metrics.

`HandshakeQueue` now empties the accept queue, starts the newest handshakes first, and only 16 between two polls. We rejected a limit on concurrent handshakes, because slow clients would hold its slots.
At the start of `many-connections.yaml`, under load averages of 160 to 290, 13,000 devices had connected after 5 minutes without it, and 37,600 after 3 minutes with it. That is one run each, and the load was not controlled.
The second reached 90,700 after 10 minutes. One of its fleet processes then ran out of file descriptors, on which the simulated charger threw an exception; it now retries. A third had 20,000 after 6 minutes at a load average of 560, and we stopped it.

### 100,000 connections on a quiet machine

`many-connections.yaml` ran on 32 cores, alternating, with its timeline shortened to 85 s: the submit at 3 s, the amend at 12, the restarts at 19 and the cancel at 20.
No run had a violation, and the most open files sampled in a server process were 18,131.

| Measure | 78ee0721, without `HandshakeQueue` | 747ad860 |
|---|---|---|
| Seconds from the command to the first step | 61, 102, 61 | 76, 91, 85 |
| Connected in the last progress line before it | 96,077; 99,937; 96,512 | 99,964; 99,959; 99,935 |
| Submit, p95 in seconds | 2.6, 4.2, 2.6 | 1.2, 2.6, 1.7 |
| Amend | 0.7, 0.9, 0.7 | 0.7, 0.8, 0.7 |
| Cancel during the restarts: MQTT | 1.1, 2.2, 2.7 | 1.1, 1.8, 1.1 |
| The same: OCPP | 12.6, 14.0, 14.1 | 12.6, 13.2, 12.3 |
| Result against the truth | +4.6%, -1.2%, +3.7% | **-30.6%**, -4.0%, -2.7% |

The host was short of processors in the second pair. With enough CPU the queue does not speed up the start: its median is 24 s later. The two fast starts without it may have begun with devices still
connecting, which would also explain their slower submit, so we credit the queue with neither. The histories were not kept, but [a result that lacks readings](bugs/short-event-compared-without-readings.md) reproduces the error of -30.6%.
That event lasted 17 s, in intervals of 60 s, and its result was requested 65 s after the cancel.

`./gridshed demo`, with its chargers and its cloud, had no violation and a result of -1.5% at db035bd2.
