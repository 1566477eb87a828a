# A node that serves 5 s after its start

## Problem

After a power loss on every node, a waiting cancel cannot commit until the center and its region have started. Each node spent over 20 s of CPU time
on that, and `gridshed server` had no class archive.

## Method

A center of three and a cell of five with 1.8M devices and no fleet, each node pinned to four hardware threads of one quiet 32-thread AMD EPYC virtual machine.
All are killed and started at once with `gridshed server`, and a client repeats a cancel until it is acknowledged. The page cache is warm. The variants ran in turn,
three times, at 5bb4f0d6. Times are seconds from the start; CPU time is one region node's until the acknowledgement.

| Variant | Control log ready | Cancel acknowledged | CPU time |
|---|---|---|---|
| 39bdb798 | 8.3, 7.9, 8.0 | 9.2, 9.3, 8.9 | 22-23 |
| Memory images, shorter reconnect delays, the new heap | 7.2, 6.4, 7.5 | 8.0, 7.3, 8.3 | 21-22 |
| **And the AOT cache** | 3.9, 4.1, 4.5 | 4.7, 4.8, 5.2 | 15-16 |
| The same without its method profiles | 4.2, 4.0, 4.4 | 4.9, 4.9, 5.0 | 14-15 |
| The same with C2 limited to hot packages | 3.7, 3.8, 4.2 | 4.6, 4.6, 4.9 | 12 |
| The same with only C1 | 4.1, 4.3, 4.6 | 4.8, 4.9, 5.1 | 10-11 |
| The same with the cache at a fixed address | 4.4, 4.3, 4.6 | 5.0, 5.0, 5.2 | 15-16 |

We expected the compilers, which take half of the CPU time, to be the next bottleneck. They are not: the start is a serial chain, and they use the other cores.
Limiting C2 gains 0.2 s and would slow gRPC and Raft for good, so only nodes that share a machine do it.

On five separate 8-core machines after a real power loss, with the devices retrying (40da1d54, one run), the nodes listened after 2.8-4.0 s and the control log was
ready after 5.0 s. Of that, 0.9 s was the replay of two events.

## Roofline

| Stage | Limit | CPU time on a busy machine |
|---|---|---|
| Verify and copy a 61 MB snapshot, and rebuild its indexes | 0.1 s at 1 GB/s, and 0.1 s for 1.8M cache misses per index | 0.6 s on the calling thread; 2.5 s before |
| Class initialization on the main thread: configuration, TLS in three copies of Netty, HTTP | None is needed in principle | 1.3 s |
| Restart rule, election, no-op and clock | About ten round trips and four fsyncs: 20 ms | Not separated. They are bound by TLS handshakes in cold code |

## Decisions

**Memory images.** A snapshot holds the pages of the identifier tables and columns as they are in memory: 61 MB instead of 80. Hash slots, the home index and the label
indexes are rebuilt in parallel. Storing them would double the file, which a cold disk must read, and would fix the hash function.

**Bounded replay.** Entry counts and bytes say little about the cost of a replay: a cancel is 100 bytes and changes a million shadows. A log now also takes a snapshot
when its entries have taken 0.5 s to apply, at most every two minutes. Its gain was not measured alone. The first version started the snapshot with the next entry,
which at 5M devices was during an event's first pushes. It now waits until no costly entry has come for 4 s.

**Connections.** A host without power drops SYN packets, and TCP's delay between them doubles to 16 s, so attempts now end after 2 s. The clock's connections to
other sites open while the log catches up. Neither was measured alone.

**Where the AOT cache comes from.**

| Option | Verdict |
|---|---|
| In the distribution | It fits only the JDK build that made it, and we ship no JDK. |
| From the node's own first run | The JVM writes it at a clean exit, so a power loss would find none. |
| **From a temporary cluster, in the background of the first start** | Chosen. It takes 100 s of CPU time. |

## What failed

- `-XX:+VerifySharedSpaces` skips a cache with four wrong bytes among its classes, but the same damage in its archived heap **stops the JVM**. The launcher now checks a checksum
  itself, and trains again.
- With the one-step `-XX:AOTCacheOutput`, the JVM exited with status 0 and no cache, because a shutdown hook had interrupted its main thread. Recording and creation are now separate commands.
- The JVM loads cached classes before an agent runs, so `ClockOffsetAgent` could no longer rewrite the clock's class. It now replaces a field.
- The first training uploaded the default fleet's history, and took 180 s of CPU time.

## What is left

Netty initializes Bouncy Castle to read a key (0.15 s), and Protocol Buffers builds its descriptors during the restore (0.13 s). The device and RPC servers start after the restore,
although they could overlap it; they already overlap the election.

## Large directories

Restoring a center's snapshot of 24M devices and 25,000 feeders (735 MB) took 8.9 s at db783f09, 3.3 s at ecc16c5a, and 4.4 s under a higher load just before 9082dfa6.
Each is one run of the state machine alone, with five processors of a loaded machine, a warm page cache, no exemptions and no checksum. No whole restart was timed on a quiet machine.

| Option | Verdict |
|---|---|
| All cores fill one hash table, with compare-and-set | Chosen. The hash function stays outside the stored format |
| A feeder's devices stay a list until a query needs their bitmap | Chosen, and timed only together with the first |
| Store the hash slots and indexes | Not built. They would about double the file |
| Load the directory in the background, under the one log | Not built. Exemptions are indexed by directory index, so their coverage would have to load with it, and the replay of one exemption would wait for both |
| A separate log for the directory | Not built. Exemptions, moves and enrollments share one ordered outbox per region, and the archive, a restore and the migration would each need a consistent cut of two logs |

A cancel therefore still waits for the whole directory after a restart, and for up to five batches during an import.
