# Commanding a vendor's cloud

## Problem

A vendor's API has a quota, no sequence numbers and no fencing token. A request that times out may take effect later, after the cancel that followed it.

## Invariants

1. Every curtailment that is sent has an absolute end, at or before that of each directive that it covers.
2. A request is derived from the newest directives when it is written. Nothing is queued or repeated.
3. A confirmed directive stays true until a newer one exists, if the vendor processes a request within 30 s of its failure or never.

## The batch adapter

| Option after a timeout | Verdict |
|---|---|
| Repeat the request | Can send a curtailment after its cancel |
| Look the request up by name | Covers the timeout, but not a restart or a request that is processed after the look-up |
| Read the vendor's changes per device, and send the difference | Chosen: all three are one case, and the connector stores nothing |

One control request is outstanding at a time, so a list is never older than a command. A timeout therefore delays other commands by 5 s.

Leases end at a different time for each device, which would make each batch one device. Rounding ends down to a minute leaves six requests per
round and action. One end for a whole batch needs fewer, but would return all its devices at once if the cell were lost.

### What the random test found

`CloudAdapterTest` checks invariant 3 every simulated second, under lost, refused and delayed requests, outages and restarts. It refuted two versions:

1. Only a **release** waited for requests with an unknown outcome. A shortened curtailment was confirmed, and the delayed longer one then replaced it (6 of 10 seeds).
2. The wait ended after 30 s. If the vendor processed the request and then went down, the adapter confirmed from an old list (1 of 10). It now ends with the first complete list after those 30 s.

200 seeds pass. `model/vendor.pml` has the second defect as `BUG_CONFIRM_WITHOUT_LIST`.

### On real processes

Each run had 20,000 devices and two clouds, on 6 cores of a heavily shared machine.

| Run | Reach of the clouds' devices, p95 | Result against the truth | Older commands applied |
|---|---|---|---|
| `cloud-faults.yaml` | 46 s at the dispatch, and 311 s at the cancel, during which a cloud was down for 300 s | +2.2% | 0 of 20,839 |
| The same, on a later build | Never: 91% within 60 s at the dispatch. 311 s at the cancel | -11.6%, from 90% of the readings | 0 of 21,234 |
| No outage; one cloud with groups of 10, and half of the water heaters unmetered | 32 s and 27 s | -0.3% | 0 of 15,696 |

The first history has 715 violations of the native P4, such as a curtailment that the vendor accepted 4 s after the cancel. The first check of the vendors' bounds left 7. They
went away once the check knew that the vendor drops a command at an opt-out, as it had in the three that we read. The repetition had none. It asks for the result 11 minutes after the cancel, and the slow cloud can take 20 to publish. The last run had one violation of P2: the simulated cloud logged a
group's release without an event for a member that had opted out.

### A second process, which failed

A cloud gets no command while its one process is down. We ran two adapters against one vendor, with 6 devices under lost and delayed requests, for 20 seeds of 5,000 simulated seconds.

| Processes | Seeds with a false confirmation | Requests | Time for which the vendor lacked a due curtailment |
|---|---|---|---|
| One | 0 | 21,013 | 0.003% |
| Two | 10 | 38,254 | 0.002% |
| Two, of which one is often cut off from the cell | 4 | 65,239 | 2.6% |

One process confirms a release while the other's curtailment is in transit, so an exemption would be acknowledged too early. A cut-off process releases what the other has curtailed.
The vendor has no fencing token, so a standby needs a lease in the cell's log, under which releases stop too. That is possible, and is not built. It would also end the release by a process that is cut off.
Until then a supervisor's restart is the failover. `CloudAdapterTest.acceptsASecondProcessInARegion` is expected to fail.

## The OpenADR server

It runs in a connector, whose link covers only one vendor's devices, so no route needs a filter for privacy. Events are derived at each poll, and their identifiers
hash their content. If a curtailment cannot be confirmed with the cell, the answer is 503: a list without it would be a cancel.

### An independent client

We ran the TypeScript client of `clean-energy-tools/openadr-3-client` (commit 7f7f279), unmodified, against a local cluster with two such connectors of 20 devices each.
A script of ours polled with it every 2 s, and reported states.

- Each client got a token, and saw only its own 20 resources and its own targets.
- Both had the event within 1 s of its acknowledgement, and all 11 selected devices were confirmed through their reports.
- Both saw the cancel at their next poll, and no release stayed unconfirmed.

That client checks almost nothing, so we also validated each response against the schemas of OpenADR 3.1.0. All 218 programs, events and reports were valid. The 42 VENs and
resources were not, and cannot be: their schemas require `objectType` to be in two disjoint enumerations. We send `VEN` and `RESOURCE`.
ElaadNL's stricter client was not run against this server, because its Python dependencies were unavailable.
