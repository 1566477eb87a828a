# Journal

Each entry records a design decision or a run: the problem, the options with their numbers, and what failed. An entry describes the code at its time;
[docs/](../docs) describes the present. Release 0.1.0 is commit 36f9b54, 0.1.1 is 39bdb798, 0.2.0 is f594c82f, 0.2.1 is f5ea7f3c, 0.2.2 is 44df8a5a, and 0.3.0 is cae91416.

## The decisions that shape the system

| Question | Entry |
|---|---|
| Why do devices use UDP, with two nodes each? | [Transports](device-transports.md), [sessions](device-sessions.md) |
| How can a node know that a command is current? | [The read barrier](read-barrier.md), [acknowledgements](acknowledgement.md) |
| How does Raft survive an old disk? | [Safeguards for Ratis](ratis-safeguards.md) |
| How does one log entry command a million devices? | [Constant-size rounds](constant-size-rounds.md), [the shadow table](shadow-table.md) |
| What does the controller trust? | [Feedback](dispatch-feedback.md), [late appliances](settling-control.md) |
| Why a control group, and no market baseline? | [The default method](default-verification-method.md) |
| Who is paid for an interval? | [Curtailment periods](curtailment-periods.md), [ownership periods](ownership-periods.md), [shares](interval-shares.md) |
| What happens under overload? | [One policy](overload-policy.md), [retries](retry-collapse.md) |
| How are a lost site and an upgrade handled? | [The archive](archive.md), [the cluster version](cluster-version.md) |

The lists below have every entry, by subject.

## Studies of 0.3.0

These studies set the direction of 0.4.0. [prototypes/](prototypes) has their measurement code.

- [Where the time goes in a region of 12M devices](reports/time.md)
- [The control and state path of a large region](reports/control-path.md)
- [The device path: profile, floors and redesign](reports/device-path.md)
- [Design review](reports/design.md), [stress test](reports/stress.md), [equipment in the field](reports/field.md), [a new user's trial](reports/user.md)

## Audits and runs at scale

- [The bug round after 44df8a5a](bug-round-after-44df8a5a.md)
- [Payment issues that were known only from reading](reproduced-payment-issues.md)
- [Independent records at the end of that round](records-after-44df8a5a.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [What the fixes after 44df8a5a cost](cost-of-fixes-after-44df8a5a.md)
- [Audit of zones, lost sites, equipment, markets, sign-on and webhooks](audit-of-zones-sites-and-markets.md)
- [Audit of payments, premises meters and access](audit-of-payments-and-access.md)
- [Audit of sealed events, controlled returns and connectors](audit-of-sealing-returns-and-connectors.md)
- [Audit of the redesigns](audit-of-the-redesigns.md)
- [What the correctness fixes after 0.2.0 cost](cost-of-the-fixes.md)
- [Worst cases on separate machines](worst-cases.md)
- [One node per machine](separate-machines.md)
- [One region of 12M devices on separate machines](large-region.md)
- [Fault audit with five voters and corrupt disks](five-voter-audit.md)
- [Fault audit at 5M devices](final-audit.md)
- [Fault audit on separate machines](fault-audit.md)
- [Design review](design-review.md)
- [Review of the checks that changed after 44df8a5a](review-of-checks-after-44df8a5a.md)
- [Review of the checks that changed since 0.2.0](review-of-changed-checks.md)
- [The scripts of the independent tests of 0.2.0](independent-scripts.md)
- [The baseline](baseline.md)
- [Comparing with MQTT brokers](peer-comparison.md)
- [Earlier measurements](earlier-measurements.md)
- [Performance of earlier releases](performance-of-earlier-releases.md)
- [Why one machine became slower after f5ea7f3c](cost-of-answered-keepalives.md)

## Selection and control

- [Attempts to hold the target better, which failed](failed-attempts-at-the-target.md)
- [What an amend may change](amend-invariants.md)
- [One plan over the whole event](event-plan.md)
- [The plan decides the rotation](planned-rotation.md)
- [The forecast of capacity](capacity-forecast.md)
- [The controlled return of load, and pre-cooling](controlled-return.md)
- [Events have steps](event-steps.md)
- [Devices that report late or never, and fixed groups](late-telemetry.md)
- [The shed of silent devices](silent-devices.md)
- [Selecting devices without a sort or a scan](dispatch-selection.md)
- [A round's entry that does not grow with the region](constant-size-rounds.md)
- [The first round in batches](first-round-in-batches.md)
- [Thousands of events in linear time](many-events.md)
- [Following a target that changes every few seconds](changing-target.md)
- [Three priorities](work-priorities.md)
- [Capacity that an event could not reach](stranded-capacity.md)
- [A pass that is linear in the events](many-events.md)
- [From the operator's request to the first push](control-path.md)
- [What the controller feeds back on](dispatch-feedback.md)
- [Controlling appliances that respond late](settling-control.md)

## Commands and the registry

- [One record of when a device may have been curtailed](curtailment-periods.md)
- [Shadow table: one shared immutable record per decision](shadow-table.md)
- [When a region acknowledges a release](acknowledgement.md)
- [One request to a cut-off region reaches all of its cells](region-api-across-cells.md)
- [Delivering from the center to the regions](center-delivery.md)
- [Fences and batches between the center and a cell](fenced-delivery.md)
- [One list of ownership periods per device](ownership-periods.md)
- [Who knows that a device is exempt](restriction-coverage.md)
- [Imports that keep a protection](protective-imports.md)
- [Importing 5M devices](device-import.md)
- [Region time](region-clock.md)

## Device protocol

- [Reaching a device that loses both of its nodes](lost-nodes.md)
- [CoAP or MQTT as the main transport](device-transports.md)
- [Device wire protocol and session handshake](device-wire-protocol.md)
- [Sessions, keepalives and metering in the agent](device-sessions.md)
- [Timeouts and retries on the device](device-retries.md)
- [Fewer datagrams from an idle device](idle-traffic.md)
- [A release that needs no session](release-token.md)
- [Coverage-guided fuzzing of the device protocol](protocol-fuzzing.md)

## Connectors

- [What a cell owes chargers and vendors' devices](equipment-obligations.md)
- [Which profile a curtailment uses](charger-profile-purpose.md)
- [A link for equipment that does not speak the device protocol](connector-link.md)
- [Chargers that speak OCPP](ocpp.md)
- [Commanding a vendor's cloud](vendor-clouds.md)

## Gateway

- [Why a saturated machine stayed overloaded](overload-collapse.md)
- [Gateway roofline](gateway-roofline.md)
- [Gateway threads, and the first profiles](gateway-profiling.md)
- [The datagram path](datagram-path.md)
- [One record per session, and batches](flat-shard.md)
- [Sending at the link's rate](congestion-control.md)
- [Server CPU per device](server-cost.md)
- [Which node pushes, and when](gateway-push.md)
- [Gateway: when to refuse a device, and from which address to answer](gateway-refusals-and-addresses.md)
- [Partitioned observations](partitioned-observations.md)
- [Dividing a region's work among its nodes](region-partitions.md)
- [One overload policy](overload-policy.md)
- [Retries that sustain an overload](retry-collapse.md)
- [Commands during a reconnect storm](reconnect-storm-commands.md)
- [Draining a storm's backlog](storm-backlog.md)

## Replication and recovery

- [Entries of version 5 replay in the live state machines](replay-of-version-5.md)
- [Which history, and which location](histories-and-locations.md)
- [Topology in the log](topology.md)
- [Regions of several cells](regions-of-cells.md), and [a design for rebalancing them](region-rebalance.md)
- [Draining and restarting nodes](rolling-restart.md)
- [Certificates without a restart](certificate-reload.md)
- [Reach time as a metric](reach-metric.md)
- [The log holds the cluster's version](cluster-version.md)
- [Old entries are replayed only up to a checkpoint](upgrade-checkpoint.md)
- [History lives in a record store, and a seal changes no answer](sealed-events.md)
- [Refilling a voter](refill.md)
- [Reaching a region that the center's leader has no route to](relay-between-center-nodes.md)
- [Making Ratis safe with old disks, retransmissions and leader changes](ratis-safeguards.md)
- [The read barrier: a quorum read, not a no-op entry](read-barrier.md)
- [How soon a cell replaces a silent leader](failover-time.md)
- [A torn last log entry](torn-log-tail.md)
- [Three faults of a voter that awaits a snapshot](snapshot-transfer.md)
- [Where a restarting cell's time goes](cell-restart.md)
- [A node that serves 5 s after its start](start-time.md)
- [Detecting a site that starts from old disks](site-rollback.md)
- [Backup and restore](backup-and-restore.md)
- [A continuous archive](archive.md)
- [Producers slow to the archive's rate](archive-backpressure.md)
- [Old readings in the archive](archived-readings.md)
- [Events, versions and statements across a restore](restored-events.md)
- [Upgrading a running cluster](upgrade.md)

## Readings and results

- [A readings log whose load does not depend on its speed](readings-backpressure.md)
- [Shed after a missed release](overruns.md)
- [The roster of an event](event-roster.md)
- [The payment ledger](payment-ledger.md)
- [The speed of a payment run](payment-speed.md)
- [The reading store: sorted segment files, not RocksDB](reading-store.md)
- [Readings of moved devices, and chunks that cannot be stored](moved-readings.md)
- [Meter files](meter-files.md)
- [Premises meters](premises-meters.md)
- [Faulty meters](faulty-meters.md)
- [The default verification method](default-verification-method.md)
- [Control groups that are small or have no history](small-control-groups.md)
- [A control group for every home, and an interval that holds for two controls](placebo-intervals.md)
- [Why short events verified wrong](short-event-bias.md)
- [Windows, shared intervals and one counterfactual](shared-intervals.md)
- [Shares of an interval, and unbiased totals](interval-shares.md)
- [A home is in one arm](home-arms.md)
- [Accuracy of verified totals](verification-accuracy.md)
- [Long rows stay whole](long-rows.md)
- [What a result version stores](result-storage.md)
- [Results of a region of several cells](results-across-cells.md)
- [Results are computed on all voters](results-on-all-voters.md)
- [The speed of a result](result-speed.md)
- [Two requests made two versions](unchanged-results.md)
- [Results of hundreds of feeder events](small-results.md)
- [Results after a rebuild or restore, and views](results-after-a-loss.md)

## Operator interfaces

- [One OpenADR event dispatches many events](standing-events.md)
- [A review is the center's answer](console-reviews.md)
- [Operating a region of several cells by hand](cells-as-an-operator.md)
- [The change feed](change-feed.md)
- [Telemetry without work per client](telemetry.md)
- [The structure and length of the manual](manual.md)
- [Reading files by declaration](declared-files.md)
- [False states in the console and the audit log](false-status.md)
- [The HTTP client](http-client.md)
- [Tokens, routes and errors of the operator API](operator-api.md)
- [Keeping capacity for an emergency](overload.md)
- [Status in 50 ms](status-latency.md)
- [OpenADR: one log entry for the document and its dispatch](openadr.md)
- [A console that does not report more than it knows](web-console.md)
- [Keeping the console's statements true](console-state.md)
- [Installing and changing a running cluster](deployment.md)

## Security

- [Access issues that stay open](remaining-access-issues.md)
- [What the approval threshold bounds](approval-bound.md)
- [Secrets per site, and single sign-on](site-secrets.md)
- [Rotating secrets](secret-rotation.md)
- [Which site may call which method](rpc-access.md)
- [Least privilege](least-privilege.md)
- [A second approver](second-approver.md)

## The process

- [Calls between nodes](node-rpc.md)
- [One runner for background tasks](background-tasks.md)
- [A heap that follows the live data](heap-size.md)
- [What Raft, RPC and periodic tasks cost an idle node](idle-control-cost.md)
- [Sessions, collector, batching and keepalive on real processes](runtime-trade-offs.md)
- [Fifteen JVMs and a simulator on one machine](shared-machine.md)
- [Shortening a burst of 1.4M commands on one machine](burst-on-one-machine.md)

## Simulator and checkers

- [A binary history, checked in partitions](binary-history.md)
- [Flat state in the simulator](flat-simulator.md)
- [One command per machine](many-machines.md)
- [Running millions of agents in one process](simulator-event-loops.md)
- [The simulator's CPU per datagram, and the set-up of a run](simulator-cost.md)
- [A simulator that hides less](simulator-strictness.md)
- [Appliance models, and what "no comfort limit is crossed" can mean](appliance-comfort.md)
- [Late appliances and imperfect meters in the simulator](field-appliances.md)
- [Injecting server faults from outside, without root](fault-injection.md)
- [What the history records, and how truth is summed](history-and-truth.md)
- [History checker](history-checker.md)
- [A check that shares no code with the servers](black-box-test.md)
- [A deterministic simulation of the whole system](deterministic-simulation.md)
- [Simulating every operator operation](simulated-operations.md)
- [Faults that the deterministic simulation found](simulation-findings.md)
- [Spin models small enough for every test run](model-checking.md)

## Bugs

[bugs/](bugs/README.md) has one entry for each bug, and lists what became of the untried suspicions.
