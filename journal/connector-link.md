# A link for equipment that does not speak the device protocol

## The problem

No installed appliance speaks the device protocol. Chargers and vendors' clouds have neither sequence numbers nor `deliver_by`, which are how a
device keeps P1, P4 and P6. A node also holds only 17,700 TCP connections, and every further node is another replica.

## The invariant

1. A connector writes to the equipment only the newest state that it has, and only after a sync behind a read barrier on that same connection.
2. It writes a curtailment at most 8 s after the end of the node's send window, as measured on its own monotonic clock.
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
- **P2 cannot compare the content of a charger's commands.** An adapter turns one state into a profile, a shorter profile and a removal. For
  equipment the checker compares the event. The cell's states are still compared on all other devices.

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
after a boundary as its register, such as one at a reconnect; see [the redesign](ocpp.md#registers-before-readings). `mixed-fleet.yaml` has not run at its full size.
