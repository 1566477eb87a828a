# Flat state in the simulator

## Problem

The simulator cost as much CPU as the servers, and 2.3 kB per device. [device-path.md](reports/device-path.md) computed a third of that CPU from a prototype without the real agent.

The profile of 0.3.0 says where it went, with 570,000 idle devices on two loops:

| Share of the loops' CPU | % |
|---|---|
| Kernel: sending; receiving | 30; 10 |
| Prefetching about 30 objects per device | 17 |
| AES-CCM, through OpenSSL | 10 |
| The agent's logic, with its remaining cache misses | 8 |
| Timing wheels | 6 |
| Codecs, queues, links, appliances and the rest | 19 |

**The kernel and AES alone are half, so no layout of the state could reach a third.** The prototype had no appliances, readings, handshakes or routers, and its datagrams of equal length shared packets on loopback far more often.

## Changes, and the gain of each

1. **The [binary history](binary-history.md).**
2. **Datagrams inside the chunks of a timing wheel.** One toward a server is no object, and touches its device only if it confirms a command. A duplicate no longer forces a flush of all sockets, as two thirds of a burst's sending had been.
   Prefetching covers up to 8 ticks.
3. **Agents as flat records** of 384 bytes, with room for three sessions. A session is one object instead of three, and credentials and the population are arrays and bit sets.

Each row adds one change. The four ran at the same time, each on 8 cores with its own cluster of 0.3.0, on an otherwise idle machine, three times. The machine's speed varied by a factor of 2 between runs, so compare within a column's position.
A run has 570,000 devices on two loops, and 92 s with two events of 171,000 devices and their cancels.

| Variant | Idle µs per datagram | Loops, s | History, s | Collector, s | Their sum, of 0.3.0's | Last young pause, ms | Heap per device, bytes |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 10.8, 6.6, 5.3 | 86, 78, 64 | 12.4, 11.1, 9.6 | 4.2, 2.3, 1.9 | 100% | 482, 334, 346 | 2,280 |
| 1 | 10.7, 6.7, 5.3 | 91, 81, 68 | 1.7, 1.6, 1.4 | 2.3, 2.4, 2.0 | 93, 94, 95% | 240, 296, 195 | 2,250 |
| 2 | 9.8, 6.0, 4.7 | 79, 71, 56 | 1.7, 1.5, 1.2 | 3.0, 1.9, 1.3 | 81, 82, 78% | 454, 259, 207 | 2,240 |
| 3 | 10.0, 6.8, 5.2 | 85, 78, 62 | 1.6, 1.5, 1.2 | 0.8, 0.8, 0.6 | 85, 88, 84% | 235, 137, 82 | 1,550 to 1,660 |

**The goal of a third is missed: the simulator takes 85% of the CPU, and 68% of the memory.** The CPU per command, net of idle traffic, varied from 17 to 30 µs among runs of one variant, and shows nothing.

## The flat agent costs CPU

We expected it to save a tenth, and it costs a tenth. It stays, because memory and pauses limit the size of a fleet on one machine, and because a third session adds only its 112-byte object, where 0.3.0's layout adds 280 bytes.

| Option | Verdict |
|---|---|
| Rewrite the agent over offsets into an array | Not built. The agent is the reference for firmware, and would be hard to read |
| **Keep the agent's code, and copy one agent's fields in and out** | Chosen. Each class lists its fields once, in `transferState`, for both directions |
| The same, through `VarHandle` views of a byte array | 7% of the loops' CPU in the profile, since the views were not inlined. Plain arrays replaced them |
| Merge the agent's small objects | Not built. By our count it saves 150 bytes of the 700 |

A store and a load take 220 ns with a warm cache, and an exchange has three loads and two stores. Two steps remain, each worth about 3% by the profile: separate methods for the two directions, with constant offsets; and decoding a datagram from the sessions alone, without a load.

A field that a class forgets would silently pass from one device to the next. `AgentEquivalenceTest` therefore loads the record into a new agent's objects before every call, and compares all fields by reflection.
The same test compares every datagram with that of the frozen agent of 0.3.0. That agent shares the protocol's codecs, whose bytes `ProtocolDocumentTest` fixes.

## Not done

`peak-event` has not run with 10M or 20M devices on this code. At 1.55 kB each, the 19M connected devices of the larger run need 30 GB of heap.

Rounding the departures of idle datagrams to 32 ms would let four times as many share a packet on loopback. They would then also reach the servers in fewer, larger batches, which makes the servers look cheaper than they are.

What stands in the way is the number of datagrams, since the kernel's share is per datagram. Firmware whose heartbeats need no reply removes the receive, a decryption and two of the three visits to the device.
