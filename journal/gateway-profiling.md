# Gateway threads, and the first profiles

[gateway-roofline.md](gateway-roofline.md) has the budget. This entry has the thread design and two early runs on real
processes. **Both ran on a 32-core machine with a load average of 95 to 280 from other work.** Their reach times mean
nothing, and their CPU times are inflated by shared caches and cores. Each ran once. They show where the time goes, not
how fast the gateway is.

## How a datagram reaches its shard

A device is identified by its credential, so its address says nothing about its shard.

| Option | Assessment, not measured |
|---|---|
| One socket and one thread | 1.8 CPU-seconds per event and node in the largest region: misses the target. |
| A port per shard | Devices and firewalls would have to know the shard count. |
| `SO_REUSEPORT` with a BPF program that reads the device index | Linux only. In a request the index follows a token and a Partial IV of variable length, and a handshake has none, so it still needs the next option. |
| **`SO_REUSEPORT`, and a queue to the owner** | A copy and a cache miss per datagram. Chosen. |

The queue would be expensive if it woke the owner. It does not: threads poll every 5 ms and share no wake-ups. One socket
per shard also multiplies the receive buffer, which an unprivileged process cannot raise above `net.core.rmem_max`, and
each pass reads four times as many datagrams as it processes, so that a burst waits in our queues instead.

## Runs

The network and fleet of `scenarios/peak-event.yaml`, in one region of 3 nodes. CPU is from each thread's `schedstat`,
summed over the nodes for 3.5 s after the request, net of the rate before the event, in µs per selected device.

| Run | Step | Shard threads | Digest RPC threads | JIT compiler |
|---|---|---|---|---|
| 1M devices, 4 shards, 340,586 selected | First event | 12.0 | about 2 | 8.8 |
| | Cancel | 14.1 | 4.4 | 1.6 |
| 200,000 devices, 1 shard, about 68,000 selected | First event | 28.5 | 21.7 | 43.2 |
| | Cancel | 19.6 | 20.7 | 3.3 |
| | Second event | 12.0 | 17.7 | under 0.5 |

In the larger run the simulator fell seconds behind, and neither step finished within the 3.5 s. That run led to the
retry budget in [gateway-push.md](gateway-push.md). Before its event, the shard threads used 1.83 cores for a nominal
76,000 syncs and 16,000 uploads per second, about twice the roofline.

## Findings

- **Digests cost far more than we assumed.** The roofline gave them nothing. At one digest every 25 ms they took over a
  CPU-second per event and region, whatever the number of devices. Our guess is that the RPC path runs too rarely to be
  compiled. The interval is now 100 ms, which makes up to four times fewer RPCs; the gain is not measured yet.
- **The first event is slower than later ones**, by a factor of 2.4 in the shard threads of the smaller run, plus 3
  CPU-seconds of compilation per region in both runs, which includes the dispatch code. Keepalives warm the cipher, the
  codecs and the sockets, but never take a curtailment branch. This is open. The candidates are a synthetic event in memory
  at start, and the JDK's ahead-of-time cache with method profiles from a training run.
- **No Java method dominates.** In a JFR profile of the smaller run while devices connected (826 Java samples of the
  shard threads), Netty's read path with routing had 20%, its write path 17%, and AES key setup 9%. Key setup is the
  largest single item, because the JDK expands the key for every datagram. Storing expanded keys would take 352 bytes
  per session, more than the whole memory budget.

## Not measured

`poll_interval_ms` (0 wakes a thread for every datagram), `barrier_interval_ms`, the garbage collector and MQTT. The
default of 5 ms rests on the roofline alone: an overloaded machine batches by itself, so it cannot show the difference.
