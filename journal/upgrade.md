# Upgrading a running cluster

## Problem

The first release had no migration, and both control logs were about to gain fields and entry types. Protocol Buffers ignore unknown fields, so during a rolling
restart an old follower would apply a new entry differently from its peers, and two nodes could give one sequence number two contents (P2).

## Options

| Option | Cost |
|---|---|
| Rolling restart, with a cluster version in the log that enables new behavior once every node has it | No outage. The new code must also *write* the old formats, and keep the old controller, selection and verifier |
| An offline tool that rewrites directories | Replicas stop at different entries, backups need it too, and a failed rewrite loses the original |
| **Read old versions, write only the new, and restart a whole site at once** | A site is down for one restart. Devices hold their commands for at least 7 minutes |

The version in each entry makes an old node stop rather than diverge. The services between sites got a new package name for the same reason:
an old cell would have acknowledged a batch of exemptions that it could not read.

## Trial

A center and two regions of three voters ran 36f9b54 on one overloaded machine, with 20,000 devices of that release's simulator and an event of 2 MW. Each site was
then restarted on 2b13867, in 31 to 37 s.

| | Before | After |
|---|---|---|
| Measured shed | 1.995 MW | 2.007 MW |
| Assigned devices | 889 | 896; none was released |

Each region missed one or two rounds and had one without a measurement. While the versions differed, the center showed the region as unreachable, and an exemption at
the region's own API was acknowledged. Afterwards an amend to 3 MW gave 3.007 MW, every device confirmed the cancel, and the result covered the whole event.

## Fixtures

The fixture holds every kind of registry change twice: before a backup, so that snapshots have it, and after, so that it is replayed from entries. It also has a running
event and an undelivered exemption. Its nodes start with clocks that continue from the time at which it was written; with the real clock, the test would change its meaning
when the event ends and again when the readings expire.
