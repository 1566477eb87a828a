# Device path: profile, floors and redesign

**A command can become about 2x cheaper, no more: the kernel is then 75% of a shard.** Larger factors exist in idle shards (6x), two lost nodes (10x), the simulator (3x) and a cancel after a restart (2-3x).

**M** is measured, at cae91416 on 6 vCPUs of a busy AMD EPYC host, over loopback. **C** is computed. No real-process run had a violation. Sources are in `../prototypes/device-path/`.

## 1. Profile (M)

One run: three voters, 500,000 devices, eight steps of 219,000 commands.

| Share of thread CPU, % | Shards, idle | Shards, burst | Simulator loops, idle | Loops, burst |
|---|---|---|---|---|
| Kernel send | 30 | 37 | 25 | 19 |
| Kernel receive, wake-ups | 13 | 10 | 15 | 13 |
| Device tables, observations; simulator's prefetching | 17 | 20 | 15 | 16 |
| Queues, timers, hand-off, links | 21 | 20 | 17 | 15 |
| AES-CCM | 7 | 6 | 6 | 6 |
| Codecs | 7 | 6 | 6 | 7 |
| Readings; agent, appliance, history | 6 | 2 | 16 | 25 |
| **µs per datagram** | 6.5-9.1 | 5.6-6.6 | 8.5 | 4.9-6.5 |

| | Servers | Simulator |
|---|---|---|
| µs per command, net of idle, four steps | Shards 14-17; other threads 4-6 | Loops 9-14; compressing the history 7-8 |
| Idle cores, settled | Shards 0.36-0.42; Raft 0.2; RPC and digests 0.15; surveys 0.07; JIT and GC 0.08 | 0.46-0.54 |

A command takes 2.4-2.7 datagrams. The scenario report's noisier figure was 12-50 µs. After a restart, shards get about 1 of 6 cores; surveys take 1.3, JIT up to 2, and the simulator 2.

## 2. Floors (C)

Monte Carlo, from the first push to its confirmation, with independent losses:

| Policy | p95, ms | p99, ms | Pushes + confirmations |
|---|---|---|---|
| One copy, RFC 6298 timeout | 572 | 942 | 1.15 + 1.09 |
| **Hedged after 250 ms** | 388 | 578 | 1.22 + 1.16 |
| Hedged after 150 ms | 310 | 418 | 1.42 + 1.34 |
| The 250 ms policy, with two confirmations | 312 | 434 | 1.11 + 2.11 |
| Two immediate copies | 219 | 386 | 2.03 + 1.93 |

Two copies save 0.17 s for 66% more datagrams, so they pay only if the first pass takes under about 0.25 s. Loss alone needs 2.16 datagrams.

| Unanswered keepalives, one mapping per zone | Per minute | Unreachable: zone lost | Two own nodes lost |
|---|---|---|---|
| Two, at the exactly known NAT timeout: the floor | 1.6 | 4.7% | 100% |
| Two, at half of it | 3.1 | 0.2% | 100% |
| Two, at 25 or 50 s | 2.8 | 1.1% | 100% |
| **Three, at 25 or 50 s, with the existing probe** | 4.2 | 0.03% | 1.1% |
| Three, with a further step of 85 s | 3.6 | 0.07% | 2.3% |

Replies to idle devices exist to detect the loss of both nodes. A third mapping makes that detection unnecessary, and in the kernel, receiving costs about a quarter of sending.

## 3. Prototypes (M)

### Flat shard and flat simulator

`FlatPath` uses the released OSCORE format and `AesCcm`, 128-byte records, a port per shard, prefetching, and bitmap passes instead of per-device timers. It omits barriers, digests, readings, handshakes, NAT expiry, appliances and the real agent, so **it is a lower bound**. 480,000 devices; three runs of two steps.

| Variant | Shard µs per command | Idle shard cores per million | Simulator: µs per command; idle cores per million | p95, s |
|---|---|---|---|---|
| Present code, warm, with 0.1-0.2 s of control path | 14-17 | 0.75-0.88 | 9-14; 0.9 | 1.4-2.7 |
| **Flat, installed firmware's traffic** | 6.0-7.6 | 0.33-0.36 | 2.8-3.7; 0.27 | 0.66-0.73 |
| Without prefetching | 7.6-8.1 | 0.36-0.38 | 4.0-4.5; 0.31 | 0.71-0.78 |
| Trigger-sized push | 6.6-7.8 | 0.32-0.33 | 3.2-4.0; 0.25 | 0.66-0.72 |
| **Flat, heartbeat traffic** | 6.6-7.3 | 0.13-0.14 | 3.3-3.7; 0.19 | 0.64-0.70 |
| Standby keepalives dropped in the kernel | 6.7-7.6 | 0.08-0.09 | 3.2-3.8; 0.20 | 0.65-0.72 |

Loopback charges receive interrupts to the sender, which favors the last two rows.

| Devices on 6 cores (equal density on 32) | Present p95, s | Flat p95, s, three steps |
|---|---|---|
| 940,000 (5M) | 1.4-2.6, eight steps | 0.68-0.71 |
| 1.9M (10M) | Not run | 1.04-1.08 |
| 3.75M (20M) | Not run | 2.44-2.51 |

### Heartbeats on three sessions

The real agent with two conditions changed, against today's server logic; one run each.

| | Present | Heartbeats |
|---|---|---|
| Datagrams per device and minute, settled; of those, sent by servers | 5.8-6.1; 2.6-2.9 | 4.8-4.9; 0.4-0.6 |
| Idle cores: shards; all servers | 0.36-0.42; 0.93 | 0.26-0.28; 0.77 |
| Two of five voters lost: dispatch; cancel, p95 | 18.2 s; 11.7 s (documented) | **1.6 s; 1.2 s** |
| Standby pushes per command | 0.02-0.17 | **0.61** |
| Digest rows per second | 25,000 | **56,000** |

The last two rows are regressions to fix. The third node apparently hears of no confirmation.

### Cancel after every node restarts

Real processes and installed firmware. Starts vary from 7 to 12 s, so times count from the cancel's acknowledgement. Each value is one run.

| Variant | 940,000 devices: p95; p99, s | 300,000 |
|---|---|---|
| Present | 18.2; 22.1 | 5.7; 8.5 |
| Shards at normal priority | 15.2; 26.0 | |
| Restore every session into today's tables | 19.7; 20.5 | |
| **Release-only sweep from a checkpoint, at normal priority** | **7.0, 7.7; 8.2, 8.7** | **2.1; 2.6** |

A run whose sweep timed out before the cancel took 14.7 s. The full restore spent 4.5-6.5 s loading. The sweep is limited by cold code and a simulator that lagged by up to 9 s; nodes had not yet seen 17-47% of the confirmations when it ended.

### Saturation

One flat shard, 900,000 routine syncs a second (five times its capacity), 49,500 releases, 3% of them behind a changed NAT port; two steps. The baseline is FIFO, not today's scheduler.

| Policy | p95, s | p99, s | Pushes per release |
|---|---|---|---|
| FIFO | 2.3-2.5 | Over 14 | 4.5 |
| **Drop before copying or decrypting, by one bitmap test** | 0.72-0.85 | 3.9-4.1 | 1.9-2.2 |
| Second socket on the same port, selected by classic BPF | 0.61-0.73 | 4.0 | 1.4-2.0 |

Dropping works with installed firmware, up to about 1M datagrams per core and second. The second socket needs no CPU for excess load, but urgent *requests* need a new header bit.

## 4. Recommended design

| Part | Gain by itself | Risk and rule |
|---|---|---|
| **A. Flat shard.** One 128-byte record per session holds keys, address, windows, rate limit and observations. Each batch is classified, prefetched, verified and answered without task objects. Pushes scan an `unconfirmed` bitmap; one FIFO entry per batch repeats it after 250 ms, with backoff after four attempts. Keep one port and a batched hand-off | Shards 2.2x per command, 2.4x idle (M); process 1.6x (C) | P4, P6: keep the barrier, send window, opt-out and key generation checks at every write. Keep pacing for slow links |
| **B. Release priority.** Responses go to a second socket. A backlogged request is dropped unless its device awaits a release; one batch in 16 is served whole | p99 from over 14 s to 4 s (M) | P6: a dropped sync may carry an opt-out, which the device enforces and repeats. Bound forged device indexes by a per-device rate |
| **C. Release sweep.** Every 10 s, checkpoint addresses and session contexts, encrypted. After catch-up, load those of curtailed devices and push releases before handshakes and surveys. Never accept a request or send a curtailment under a restored key. Tokens remain the fallback | 2-2.7x after the acknowledgement (M) | **Nonce reuse:** commit each process start's number to the control log, and use it as the Partial IV's top 8 bits. Discard checkpoints after an epoch change or 255 starts. Test with disk rollback |
| **D. Heartbeat firmware.** Three sessions in three zones; while uncurtailed, one answered sync per session and 400 s. The third node pushes only if both peers are silent, and forwards no routine status. No wire change | Alone: 1.2x idle, 10x for two lost nodes. With A: idle shards 6x (M) | P4: curtailed devices keep answered syncs. P7: acknowledgements and backlog after an unnoticed outage wait up to 400 s. Half as many sessions again |
| **E. Simulator.** Binary history; datagrams stored inside timing-wheel chunks; then the agent's state in flat records, instead of 45 objects | About 3x per command, 2x within a burst (C) | Strictness: one agent implementation, tested byte for byte against the frozen released agent, which also runs 5% of every fleet |

**Do not build:**

- Pre-staged commands: a trigger costs as much as a push (M), and stored curtailments endanger P4 and P6.
- Unauthenticated keepalives: they save 0.05 cores per million, but cannot update a changed port.
- Cheaper or batched AES: 6-9% of a shard.
- Fully resumable sessions: no gain measured, and stale replay windows endanger P6. A node without a NAT mapping cannot push anyway.
- AF_XDP (not measured): it needs privileges, and loopback cannot validate it.

## 5. Order of work

Fix the record layout first, with the interfaces for `unconfirmed`, session export and batch input. These packages then share no file.

| Package | Files |
|---|---|
| 1: A, requests | `protocol/session`, `CoapShard`, `PushAddresses`, `SlotRecords`, `SessionStates`, `SyncResponder` |
| 2: A, pushes; B | `GatewayShard`, `PushScheduler`, `DatagramBudget`, queues, `CoapBinding`, `gateway/socket`, `gateway/udp` |
| 3: C | `Startup*`, new checkpoint and sweep classes, the start-number log entry |
| 4: D, then the flat agent | `agent/` |
| 5: E | `simulator/fleet`, `simulator/history` |
| 6: three-zone lists, aggregate digests | `gateway/digest`, `ObservationRecorder`, `core/observation` |

## 6. Feasible targets (C)

| Measure | Now | Target |
|---|---|---|
| Server CPU per command, three nodes | 18-22 µs here; 39 documented | 15 µs |
| Idle server cores per million: installed; new firmware | 1.5 | 0.8; 0.5 |
| Datagrams per device and minute, settled | About 6 | 4.9, of which servers send 0.6 |
| p95 on one 32-core machine: 5M; 10M; 20M | 2.9 s; 39 s; not run | 1.5 s; 3 s; 8 s |
| Cancel after a restart | Ready + 18 s | Ready + 3 s; + 6 s on one machine |

Reach assumes 22 µs per command for servers and simulator together, and selection within 0.3 s at 5M and 1 s at 20M. 20M needs the new firmware and the flat agent. Idle targets need Raft, digests and surveys to fall from about 0.7 to 0.3 cores per million, which no prototype here shows.
