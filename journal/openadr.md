# OpenADR: one log entry for the document and its dispatch

## The problem

An OpenADR event is a document without a revision, which a client replaces whole and may delete. A dispatch event has one
target, a fixed start and scope, and a terminal cancel. The two must agree through a failover, a deposed leader that is
still polling, and a step that races an amendment. The options below were compared by reasoning; only the chosen ones
were built and run.

## Keeping the two in agreement

| Option | What goes wrong |
|---|---|
| Call the event service, then store the document | A crash between the two leaves a running event that no `DELETE` can find. |
| Store the document, and reconcile in a loop | The request is answered before the regions were quoted, so a refusal has nobody to go to. The loop also undoes an operator's amend, and two leaders can apply revisions out of order. |
| **Attach the document to the operator request** | Chosen. The state machine applies both or neither, and only if `change_count` rises by exactly 1. |

That one comparison fences steps, amendments and polls. The poller reads its stored events *before* it fetches, so a
leader that was paused with an old response has an old `change_count` too. Idempotency keys, the audit log and snapshots
came with the operator request.

## Steps

One dispatch event per step would let a cut-off region follow the steps alone. But each step would draw a new control
group, restore all devices of the previous one, count against the events per season and produce its own result. So the
leader amends one event's target. The price is that a cut-off region keeps its last share. Putting the steps into the
region's event state would remove that price; it needs shares as fractions, and is not built.

A target of zero is not possible: an amend scales the regional shares by the ratio of the targets, and zero would erase
their proportions. An inner zero first ran at 1 kW, which curtailed homes while the request said nothing. Refusing such
a schedule would lose all of its shed. Each contiguous run of steps is now its own dispatch event. Creating all of them at once
would need up to 1,008 quotes in one request, and an amendment would have to replace them together. So the leader creates the
next one when the previous one ends, which also leaves a scheduled event for `cancel-all` to find during the gap.

The guard against a target far above capacity would see only the current step. Nobody can be asked when a later step
begins, so the highest step is checked when the document arrives.

## A pending cancel

OpenADR has no status for "committed, not yet in effect". 202 is a success to every HTTP library, and 409 means that the
request never takes effect. We answer 503, although the specification lists only 500, because clients retry it.

Two less obvious paths also read as success: a repeated `DELETE` that gets 404, and a `GET` that gets 404. So the event
stays as a tombstone, `DELETE` can be repeated, and `GET` shows the cancel period until every region has confirmed.
The same holds after a restore from an older backup, which recovers the dispatch event but not its document: that gets 409.
A pending `POST` does get 201, since a retry without an idempotency key would shed twice.

## Where the specification is ambiguous

| Finding | Decision |
|---|---|
| The payload is described as a change of consumption, which suggests a negative shed, but its schema has `minimum: 0`. | Positive by default, set per program. The other sign is an error, never an absolute value. |
| `0001-01-01`, the User Guide's "now", is not a valid `date-time` under the schema. | Accepted, and served as `0001-01-01T00:00:00Z`. |
| "Now" names no instant. The time of the first poll would rerun an old event after an outage, and the time of each amendment would restart the steps. | The `modificationDateTime` of the first such revision. |
| The User Guide's descriptors lack the required `objectType`. | Filled in. |
| `PT0S` is the schema's default for an event's own `duration`. | Means "absent". See the corrections below. |

## What was run

One shared, busy machine, so the times only show that nothing stalls. Three center processes, one region, 2,000 simulated
devices, and a mock server polled every second. A script validated each body and query parameter against the 3.1.0 OpenAPI
file, with `date-time` formats and the payload enumerations. It is not in the repository, since it needs that file.

| Step | Result |
|---|---|
| Served event of 100 kW; polled event of 50 kW | 45 and 23 devices selected, all confirmed |
| `kill -9` of the center's leader, then a polled amendment | In the region 2.2 s later |
| The next step of the served event | Applied by the new leader |
| Polled cancel by 404; by `PT0S` | In the region after 0.5 s; 1.2 s |
| `DELETE` while the region was paused | 503; 200 after it resumed |
| Sent by Gridshed: 34 responses, 4 request bodies, 292 query parameters | 0 schema errors |

ElaadNL's `openadr3-client` (commit 0ec28b8) worked at the first attempt for tokens, programs and events. All 3 of its request bodies
violate the schema, with `null` for absent fields that are not nullable, so a strict server would refuse it. Its report
model accepts only `EVENT_PAYLOAD_DESCRIPTOR` in a report's descriptors, so it cannot read ours. We kept to the schema.

## Corrections after the first release

The first mock server returned every target and pages of 50, so it confirmed our reading instead of testing it. The mock now
hides targets as the Definition's section on object privacy requires.

| Fault | Rejected | Chosen |
|---|---|---|
| A query by `utility-a` hid `feeder:F-1`, so the whole fleet was in scope | Query by every feeder of the registry: thousands of targets per poll. Refuse all targeted events: the feature is lost. | Query by the grants in `/vens` and `/resources`, 20 per request, and merge. Several requests are no snapshot, so the merge is read twice. `GET /events/ID` takes no targets, so its answer keeps the stored ones. |
| The 8 h bound of `P9999Y` counted from the document's start, so an old setpoint was acknowledged and dropped | Count from each amendment: lowering a target would lengthen the event and trip the duration guard. | Count from the dispatch event's start. |
| An endless daily schedule was cut to its first 8 h | One event with 1 kW between the peaks curtails a home all day. One event per occurrence needs a scheduler whose refusals nobody receives. | Refuse it. |
| `duration: PT0S` with the start "now" was a cancel | Always "absent": a client that cancels by setting the start and this duration would restart the curtailment. | Compare with the stored revision, and refuse the one change that fits both readings. |
| A replacement lost opt-outs and regional cancels | Copy them at the center: that misses those which a cut-off region has not reported, and those which name the old identifier later. Amend in place: a new scope would invalidate the control group. | The replacement lists the events that it replaces, and each region resolves the list itself. |

## Device clients

The Python example was written from docs/reference/device-protocol.md without reading the agent. It and the Mosquitto and
Californium clients passed every protocol step at the first run. The page lacked four things, which it now has: which
time locates the reading grid, how long to wait for an MQTT reply, that the first sync follows the SUBACK, and that a
test bench needs a second device as the control group.
