# CoAP or MQTT as the main transport

## Problem

Most home devices speak MQTT over TLS, and some networks block UDP, so MQTT must work. The question was whether it could be
the only transport, which would remove CoAP, OSCORE and the session handshake. Both run on the same gateway core, so they can be
compared on the same scenario. [docs/performance.md](performance-of-earlier-releases.md#mqtt) has the reach times and the brokers.

## Measurements

One run each on 8-core virtual machines: `mqtt-storm.yaml` (54,000 devices, three nodes) and `mqtt-commands.yaml` (15,000),
which [a better method](peer-comparison.md) has since replaced.

| Measure | MQTT | CoAP |
|---|---|---|
| Reach and cancel time, p95 | 0.7-1.0 s | 0.8-1.3 s |
| CPU per confirmed command, warm | 68 µs | 22 µs |
| CPU of the three nodes in the 50 s of the storm, less that in 50 idle seconds | 122 - 46 = 75 s | 70 - 37 = 33 s |
| The same per returning device, with its 576 readings and a share of one event | 2.6 ms | 1.2 ms |
| Time to connect 54,000 devices to cold nodes | about 2.5 minutes | under 80 s |
| Resident memory of a node with 18,000 devices | 809 MB | 601 MB |
| Live heap of a region's nodes together, per device, at 15,000 (mostly fixed cost) | 13.0 kB | 9.2 kB |
| Nodes for 5M devices at 20,000 open files | about 280 | 12, measured |

The reach times of `mqtt-storm.yaml`, before c091634, with the three nodes on three machines and the fleet on two more:

| Measure | MQTT | CoAP |
|---|---|---|
| First event, 25,939 devices: p95, p99 | 1.0, 1.4 s | 1.3, 1.7 s |
| Its cancel | 0.8, 1.2 s | 0.9, 1.2 s |
| An event while 28,708 devices reconnect within 30 s | 0.7, 1.2 s | 0.8, 1.1 s |
| Returning devices hold their state, p95 | 1.7 s | 0.9 s |
| Their 16.5M readings durable | 35 s | 42 s |

## Decision

CoAP stays the default, and MQTT the fallback. Reach time does not decide it: at this size the link's delay dominates, and MQTT
was no slower. The number of processes does, followed by the cost of a reconnect. MQTT has one session per device, so a node's
silent failure also costs it a keepalive timeout; that was not measured here.

## What went wrong while measuring

- The first storm run stalled at 48,844 of 54,000 connections. No server was full. One fleet machine had 16,384 ephemeral ports for
  each of three destinations, which is 49,152. The fleet needs two machines at this size.
- The second missed its common start time by 6 s, because TLS handshakes on cold JVMs were far slower than guessed.
- CPU per command is a difference of two 8 s windows, and the fixed cost of six processes (0.7 cores) is six times the signal.
  Single CoAP steps came out negative. Events and cancels see a different number of rounds in their windows, so only the mean of
  pairs means anything. A comparison that could separate Gridshed from Mosquitto needs more connections per process than the
  open-file limit allows, or many more repetitions.
- The brokers' own storm cost, for scale: Mosquitto took 0.55 ms per TLS connection and HiveMQ 4.5-5.0 ms, both from cold.
