# Server CPU per device

## Problem

The targets were 0.5 idle cores per million devices instead of 1.04, 18 µs per command instead of 36, and 0.7 of Mosquitto's CPU per MQTT command.
AES also had to stop overwriting private state of the JDK. **All three targets are missed:** the gains below only repay the cost of a public AES interface.

## Method

One region with three nodes and 1M devices, on 10 cores of a busy machine. The three nodes ran three builds at once, so only ratios within a run count;
the shards of two equal builds differed by under 2%. CPU is from each thread's `schedstat`: 25 s idle, soon after the connects and still at 9 datagrams per device and minute,
and 22 s with two events and a cancel. No run whose report we read had a violation. Nothing was timed at 5M.

## Profile and roofline

| Idle work, before the changes | Share of server CPU |
|---|---|
| Shards | 57%, of which `recvmmsg` and `sendmmsg` are a quarter |
| Raft, gRPC, queries and digests | About 20% |
| Compilers and garbage collection | 9% |
| Presence and survey threads | 4% |
| Readings flush | 4% |

The system calls are the roofline at this datagram rate: about 0.17 of the measured 1.1 to 1.4 cores. The rest is flat, so half the cost needs fewer datagrams, not only cheaper ones.

## Each change alone

| Change | Shard CPU, idle | With events | Runs |
|---|---|---|---|
| OpenSSL instead of the private class | +6 to +10% | +3 to +14% | 3 |
| `DenseSlots` and `DeviceObservations` without `AtomicReferenceArray`, one clock read per pass, and the lazy priority below | -5% | -5% | 1 |
| `SlotRecords`: address, rate limits, contact, opt-out and fingerprint in one record | -3% | -5% | 1 |
| All that was kept, with single AES blocks passed as longs, against OpenSSL alone | -8 to -11% | 0 to -7% | 3 |
| The same against the private class | +1 to -3% | 0, +1 and +15% | 3 |
| The JVM's default trap limits; not adopted, because the first event then deoptimizes | -8% | -7% | 1 |

In the run with +15%, the reference node also surveyed meters for 4.6 CPU-seconds, which may have moved pushes to its standbys. Digest threads use 10 to 21% less.
Session keys and observations still have their own tables, since they belong to another module and to other threads.

## AES

A change of key and eight blocks, in a microbenchmark:

| Option | ns | Allocated bytes |
|---|---|---|
| The JDK's private class | 177-186 | 0 |
| **OpenSSL 3.0, EVP** | 220-224 | 0 |
| `javax.crypto.Cipher`, kept for hosts without OpenSSL 3 | 515-675 | 536 |
| Bouncy Castle | 1,079-1,205 | 720 |

## The rise from f594c82f to f5ea7f3c

We compared one idle profile of each instead of bisecting. Of 14,624 samples of f5ea7f3c, three new paths had 8%, which is over half of a rise by 16%. Each implements a fix, so each stays.

| Path | Commit | Samples |
|---|---|---|
| `UnconfirmedCommands`: the priority of each request | b88d07ef | 424 |
| `SuspendAwareTicker`: two clocks per read, and a check of the clock per status | 2e81c6ed, 8c9dba53 | 413 |
| `UploadBatcher.submitValidUploads`: key and owner after a barrier | 8ca6f171 | 344 |

These are upper bounds, since some of that work existed under other names. The commits are assigned by their subjects.

## Mistakes

- The microbenchmark promised 40 ns more per message, and a node lost far more. It ran without `PerMethodTrapLimit=0`, with which profiles show no intrinsics for `Class.cast` and `Array.getLength`.
  `MemorySegment.copy` then called into the JVM, and took 10% of a shard until a loop replaced it.
- Looking up a request's priority only while requests wait failed `OverloadTest`: a sudden flood is queued before the shard notices it. It was removed.

## Not done

Presence and survey still scan, and Raft, barriers and MQTT are unchanged.
On the busy machine, `bench-brokers` gave 71 and 61 µs per MQTT command, against Mosquitto's 48 and 40.
