# Injecting server faults from outside, without root

## Problem

Scenarios partition servers (also one way), add delay between sites, cut power silently, pause processes and step their
clocks. The tests must run as an ordinary user on one machine, and a fault switch inside the server would mean that the
tested program is not the shipped one.

## Partitions and delay

| Option | Why not, or why |
|---|---|
| Network namespaces with nftables and netem | The most faithful, but needs root, and the development kernel has no netem |
| A TCP proxy per pair, with per-node peer addresses | Ratis keeps one address per peer in the replicated membership, so nodes cannot disagree about it |
| One proxy per destination that identifies the source | The source is inside TLS 1.3, and looking up the source port in `/proc` is a race |
| An HTTP CONNECT proxy per source | Every gRPC channel would have to honor the JVM's proxy settings, which production channels must not |
| **A hosts file per node** (`-Djdk.net.hosts.file`) | Chosen. All nodes agree on `north-2.gridshed.test:PORT`, but each resolves it to its own loopback address. The proxy knows the source from the address and the destination from the port |

The only thing the server needed was the distinction between `host`, `bind_host` and `public_host`, which a deployment behind
NAT needs anyway. None of the rejected options was built.

A blocked link *holds* bytes and delivers them when it heals, as TCP retransmission does. Dropping the connection instead would
tell both ends at once, which a real partition never does, and would hide every bug that involves an old message arriving late.
The end of the stream is held too: that is what makes `SIGKILL` look like a power cut.

Cost: four threads per connection, about 750 for 15 nodes. On a saturated 8-core machine they took 0.2 to 0.3 cores.
They live in the simulator's process, so a long pause of that JVM stalls Raft too.

## Clocks

libfaketime would have to be installed, and shifts the monotonic clock unless told otherwise. A settable offset in the server
is a fault switch. Chosen: a Java agent that rewrites the one method through which server code reads the wall clock
(the JDK's class-file API, about 20 lines) to add an offset from a memory-mapped file. An architecture test keeps it the only
such method. Libraries still see the true time, so certificate validity and log timestamps are not tested by a step.

## What one machine cannot show

`SIGKILL` leaves the page cache, so a missing fsync goes unnoticed. That needs separate machines; `scenario run --data-dir`
plays the fleet and the operator against them. Shards share only a start time. A control channel between them was the
alternative, but every selector is already a function of the seed, so only the `trigger` key would have gained from it.

## A wrong guess

Free ports were first drawn from 10000 to 32000, "below the ephemeral range". On hosts whose range starts at 16384, 2 of 6
clusters lost a port to one of their own outgoing connections between the check and the bind. The range now ends at 16000.
