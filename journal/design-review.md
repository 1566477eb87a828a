# Design review

A model that had written none of the code followed one cancel (center, region, gateway, device) and one reading
(agent, gateway, log, store, results), and then read the other modules. It did not cover a few pages of the console
or most of the deterministic simulation. A search for unused methods used the compiler's symbol tables.

## Wrong answers

| Defect | Fix |
|---|---|
| The center acknowledged an opt-out from an event that does not exist. A typing error protected nobody. | It is refused. |
| A local exemption was `pending` because its devices had just left the region. Its repetition answered `acknowledged`. | It is refused, since no repetition could resolve `pending`. |
| A second cancel moved `hard_end` later, and could turn `cancelled` into `ended`. A region's API ignored a cancel in `hard_end`. | The first cancel counts, at both sites. |
| An import composed accents in names, but a request did not. The bytes of the imported file named no home or feeder. | Both use one function. |
| An export reported the count of versions as `newest_version`. The numbers have a gap after a restore. | It reports the number. |
| An agent threw an exception if an upload took a session's last request number just before a heartbeat. | The upload replaces that heartbeat. Found by reading; no test reaches that number. |
| The encodings of segments and of readings log entries changed, but kept version 1, so a node would have misread older data. Digests changed under the same field numbers. | The versions are 2, and the fields have new numbers. No test notices such a change. |

No loss of acknowledged data was found.

## The speed work

Every change from `c091634` to `e422ba8` was read against the ten promises, apart from some code of the benchmarks. None breaks one.

| Change | Why the promises hold |
|---|---|
| Heartbeats without a reply | A device that holds a curtailment still syncs fully with its primary. A node without a recent barrier still answers. 6,400 seeds of the simulation passed at `8365072`. |
| Earlier elections, and barriers that first ask a bare majority | Raft permits an election at any time, and a barrier still needs a majority. |
| Non-voters outside the readings log | A voter answers only after the commit. A repeated entry changes nothing, since the first value counts. |
| Withdrawn commands | They are ordinary releases in a committed round. |

## Checks that could not fail

- The P7 checker skipped moved devices, so it passed when their readings stayed in the wrong region. It now requires them in
  the former region. On `scenarios/moved-while-offline.yaml` it reports no violation, and 268 with forwarding disabled.
- The P8 checker had seen only constructed histories. It now also runs on a recorded one, intact and altered.
- `demo` had no test. It now runs with one node per site and a shortened timeline.
- The tests of key rotation appended a log entry, `SetKeyGenerations`, that no server sent. The entry is gone, and the
  tests take the servers' path.
- Only a fake node tested the silence after a heartbeat. The real gateway now has three tests of it.

## Logic that existed more than once

| Copies | Now |
|---|---|
| Start, HTTP routes and close of `CenterNode` and `RegionNode` | `RunningNode` |
| Upload of a file with progress lines, at both ends | `UploadReport`, `OperatorClient.sendUpload` |
| The lowercase name of an enum constant | `EnumNames`. The `protocol` module keeps its own, since it depends on no other. |
| Three fakes of `ControlPlane` in the region's tests | `FakeControlPlane` |
| The storage of `TestHome`, `TestDevice` and `HomeHardware` | `MemoryStorage` |
| Paging, `readRecords`, temporary files, truncation of a quoted value | One function each |

Three classes were named `OperatorRequest`; two are now `RepeatableRequest` and `RequestAttempts`. About 120 one-word methods
got a noun. `close`, record accessors, `ofX` factories, `build`, `run` and overrides of library methods keep their conventional names.

## Time of the suite

| Change | Result |
|---|---|
| Spin models in parallel | 13 s on 9 cores, against 53 s on 8. One run each. |
| `-XX:+UseParallelGC` for Maven | The lint build without tests on 2 cores: 117 and 125 s, against 178 and 152 s. The machine was shared, and each build stopped in its last module. |
| Also `-XX:TieredStopAtLevel=1` | 135 s in one run. Rejected. |
| Simulation seeds in parallel | Rejected without a trial: a seed is reproducible only if runs share no static state. |

The test of `demo` adds about 30 s.

## Left as it is

- The tests of `cli` keep their own simulated region. Sharing the fake needs a test jar, which breaks a build with
  `-Dmaven.test.skip`.
- `DeviceHardware` does not use `MemoryStorage`. It computes history on demand, so that millions of devices fit in memory.
- The center and a region each define the event routes. Their answers differ in meaning: all regions, or one.
- Regions accept per-type actions and a change of scope in an `EventSpec`, which the center never sends.
- `ControlPlane` offers writes to callers that only read. A read-only interface would be narrower.
- A correction of readings goes to a second node when the first is slow. It is applied once, but could be audited twice. Since e69b07d it is audited once.
- A heartbeat gets no reply while a push is queued, also in the slow queue for offline devices. A device that returns from
  65 to 100 s of silence can thus get a curtailment late. One that holds a curtailment sends its primary no heartbeats.
- `bench-brokers` subtracts the whole idle CPU from the cost of a reconnect, although devices that are down send no
  keepalives. The net figure is thus somewhat low; the gross one is an upper bound.
- `program set` reads, modifies and writes in the client, so one of two concurrent changes can be lost.
- The P7 checker skips control devices, and devices that served several events. The P8 checker cannot follow the hash
  chain across the gap of a restore, and no injected server bug exercises it.
