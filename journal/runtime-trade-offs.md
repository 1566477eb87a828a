# Sessions, collector, batching and keepalive on real processes

## Problem

[device-sessions.md](device-sessions.md) and [gateway-push.md](gateway-push.md) chose in virtual time, where processing is free,
and [shared-machine.md](shared-machine.md) left the collector open. These runs repeat the choices with 15 server processes.

Each table is from one 8-core virtual machine (AMD EPYC, family 26), with the variants in turn, three times, at 22bf857
unless stated. About
111,000 of 400,000 devices are commanded. Every run had 0 violations. A cell lists one value per run. **The machines' speed varied
by about 30% from run to run**, so only a difference that holds in every run means anything.

```sh
./gridshed bench reach --device-count 400000 --set telemetry.history_h=0 --set duration_s=60 --set 'timeline=[
  {at_s: 15, action: submit_event, event_id: E1, scope: all, target_mw: 450, end_at_s: 3630},
  {at_s: 30, action: cancel_event, event_id: E1},
  {at_s: 45, action: submit_event, event_id: E2, scope: all, target_mw: 450, end_at_s: 3630}]'
```

Times are p95 in seconds. CPU is that of all servers over the whole timeline, read from `/proc`, in seconds.

## One session or two, and who pushes

The timeline lasts 85 s, and adds `{at_s: 45, action: cut_server_power, servers: {region: north, role: follower}}`. The variants
are `--set fleet.session_count=1` and `--set 'cluster.settings.gateway={push_mode: both}'`.

| Variant | First event | Cancel | Event with a node's power loss, worst region | CPU |
|---|---|---|---|---|
| One session | 2.5, 2.3, 2.0 | 1.4, 1.5, 1.5 | 39, 40, over 40 | 210, 199, 224 |
| **Two, delayed standby** | 2.7, 1.8, 2.0 | 1.7, 2.4, 1.4 | 1.6, 2.7, 1.6 | 256, 232, 222 |
| Two, both at once | 2.5, 3.2, 2.7 | 1.7, 2.8, 2.6 | 2.1, 2.1, 2.5 | 228, 248, 265 |

The second session costs about 12% more CPU, and removes the failure from the reach time. With one session, over 1% of the
selected devices had not confirmed when the run ended, 40 s later; virtual time had predicted 29 s (p95) for the failed node's devices. Pushing from both
nodes won 0.24 s in virtual time, and wins nothing here, where datagrams wait for a core. With heartbeats (9dd3e89, two runs on
the slowest machine), the delayed standby took 2.6 and 2.2 s in the worst region after the power loss.

## The garbage collector

`GRIDSHED_SERVER_JAVA_OPTIONS='-XX:-UseParallelGC -XX:+UseG1GC'`, or `-XX:+UseZGC`.

| Collector | First event | Cancel | Second event | CPU | Resident set of all servers, GB |
|---|---|---|---|---|---|
| **Parallel** | 1.6, 1.9, 2.8 | 2.4, 1.4, 1.9 | 1.6, 1.7, 1.7 | 187, 183, 201 | 7.6, 7.5, 7.5 |
| G1 | 3.8, 2.5, 2.4 | 2.9, 1.8, 2.6 | 2.6, 2.0, 2.1 | 223, 204, 187 | 8.4, 8.4, 8.3 |
| ZGC | 2.6, 4.1, 2.8 | 1.3, 2.3, 2.9 | 1.6, 4.2, 2.7 | 214, 254, 230 | 18.2, 20.9, 18.4 |

The parallel collector was ahead of G1 in 8 of 9 steps. In the earlier comparison G1 was ahead in 8 of 9, so we now read both as
noise: the steps of one run share its machine's speed and are not independent samples. The parallel collector stays, for its
smaller resident set. Heaps here are about 100 MB; the pauses of larger ones were not compared.

## Batching or a wake-up per datagram

`--set 'cluster.settings.gateway={poll_interval_ms: N}'`, on the slowest of the machines.

| Poll interval | First event | Cancel | Second event | CPU |
|---|---|---|---|---|
| **10 ms** | 6.3, 2.3, 5.3 | 2.3, 2.1, 1.7 | 2.6, 2.2, 2.3 | 224, 201, 215 |
| 2 ms | 3.4, 9.0, 4.2 | 2.5, 4.1, 2.4 | 2.6, 2.4, 3.7 | 250, 272, 250 |
| Wake up per datagram | 6.7, 3.0, 4.7 | 2.8, 2.2, 3.1 | 3.7, 2.7, 2.8 | 275, 271, 292 |

Batching saves a quarter of the CPU, and its 5 ms of mean delay per hop cannot be seen: cancels and second events were faster
with it in every run.

## Fixed or adaptive keepalive

At e4ccb53, where three of four keepalives are heartbeats without a reply in both variants. The timeline lasts 380 s: 180 s in which
devices probe their routers, an event, and its cancel at 365 s. A run takes 9 minutes, so each pair ran on a machine of its own.
Adaptive is `--set fleet.max_keepalive_s=75` with `presence_timeout: PT160S` and `silent_session_s: 165`.

| Variant | Event | Cancel | CPU | Cores in the minute before the event | Largest error of true shed in a minute |
|---|---|---|---|---|---|
| **Fixed 25 s** | 1.7, 3.1, 2.1 | 1.4, 1.6, 1.4 | 708, 1,059, 898 | 1.7, 2.7, 2.3 | 0.7, 2.8, 1.3% |
| Adaptive, up to 75 s | 2.1, 2.4, 1.6 | 1.2, 1.8, 1.2 | 707, 1,074, 836 | 1.8, 2.8, 2.1 | 1.1, 2.1, 1.9% |

No difference holds in all three pairs. We had feared for control accuracy and expected a clear saving, and saw neither. At this
size the fixed cost of 15 processes and the uploads hide the keepalives, and the first six minutes still contain the probes, so
these runs do not rule out a gain at 5M devices. The fixed interval stays: it has no window in which a failed probe leaves the
standby unreachable.
