# A heap that follows the live data

## Problem

A region node held 2.2-4.7 GB for about 0.4 GB of live data, because `gridshed server` sized its heap from the machine's memory. Local nodes used another
collector, so most measurements were not of the default. The target is 1.2 GB for a region of 1.8M devices.

The floor is about 1.0 GB: 0.38 of live data, 0.1 of young generation, and 0.5 outside the heap. By native memory tracking, that half has 0.09 GB of Netty and Ratis buffers,
0.08 of G1's tables, 0.07 of compiled code, and 0.13-0.16 of classes. Mapped reading segments count too, while they are read.

## Options

| Options | Run | Resident, GB |
|---|---|---|
| G1 with a young generation of 128 MB and 30-40% free | `power-loss`, 1.8M devices, five 8-core machines, 40da1d54 | 2.8-4.9 |
| | One node with 1.8M devices and no fleet, on a busy machine | 1.39 |
| And `G1ExpandByPercentOfAvailable=0`, and two Netty arenas for Ratis (0.03 GB) | That node | 0.72 |
| The first of these two alone | `uneven-storm`, 1.5M devices, five 8-core machines, 78d5085b | 1.22-1.46 at the end; 1.62 at most |

We had assumed that a fixed young generation and free ratios bound the heap. They do not: G1 doubles a heap that is small against its limit whenever pauses take 1% of the
time, and shrinks it only after a marking, which a large heap never needs. One node had committed 16 GB.

A tighter heap then ran beside that one in the same cell: one region of 5M devices on 30 machines with 4 cores, at 2f0c73e0, once. Live data was 0.61-0.70 GB.

| Options | Voters at the end; at most, GB | Non-voters at the end | Markings |
|---|---|---|---|
| 128 MB young, 30-40% free, adaptive marking threshold | 1.70-1.76; 1.81-1.99 | 1.41-1.47, in four | 21-29 |
| **96 MB young, 22-27% free, marking at 82%**, on one node of each kind | 1.59; 1.97 | 1.37 | 10, 11 |

The adaptive threshold lies below the occupancy of so tight a heap, so it marked more often. The longest pause was 0.10 s at 1.5M devices and 0.29 s at 5M; an
election needs 0.6 s of silence. Neither run's logs showed a full collection other than the histogram's.

## The collector

`bench reach` with 2M devices and 15 nodes on one 32-thread machine whose host was busy, in turn, at cce12896. Every run had 0 violations. We failed to keep the reach times.

| Collector | CPU time of the whole run, s | Largest region's node; center, GB | Elections for a silent leader |
|---|---|---|---|
| Parallel, `-Xmn256m -Xms1g`, as local nodes had | 1,580, 1,513, 1,435 | 0.89-0.93; 1.13-1.17 | 12, 3, 1 |
| **G1**, with 128 MB young | 1,496, 1,616, 1,446 | 0.80-0.85; 0.69-0.72 | 3, 0, 0 |

G1 costs no CPU time that these runs can show. The parallel collector could keep a heap small only with full collections, whose pauses grow with the live data.
The limits on malloc arenas and the periodic trim of the native heap were not measured alone.
