# A leader with a wrong state stopped every correct replica

**Found by** reading the design of compact rounds. The [divergence after an upgrade](upgrade-diverges-replicas.md) triggered it on real processes.

## How it showed

A leader whose candidate table differed proposed a compact round. Every other node derived other devices, and stopped at the checksum, again at each start.
The one wrong node kept running, without a majority, and the region took no cancel.

## Cause

The checksum shows that two states differ, but not which is wrong, and the entry was committed before anyone compared.

## Fix

The leader first sends the compact round to the other voters, which expand it and return their checksum. With a majority for its own checksum it proposes the round.
If a majority agrees on another one, it stops. Otherwise, as with one voter down and the other disagreeing, it lists the devices, which needs no derivation.

A round of an earlier release was never confirmed. A replica that cannot derive one fetches it from a node that has applied it, which rebuilds the listed form from
the event's history. The replica stores it in a file, since after a restart of the whole cell no node may have it in its state.

Options that were not built:

| Option | Why not |
|---|---|
| The majority rejects the round, or applies its own derivation | The proposer has already commanded devices with that sequence number, and a cancel would miss them |
| Stopped nodes take the proposer's snapshot, as the runbook did by hand | It copies the wrong state to the correct nodes |
| Every replica that disagrees fetches the list | A wrong replica would never stop |

## Cost

A compact round waits for one round trip and a follower's expansion, and followers expand it twice. That was not measured. The tests of `InjectedBugTest` still find their bugs.

## Tests

`DivergedReplicaTest` has three replicas on real RPC, and `RoundSchedulerTest.proposesTheCompactFormOnlyIfItIsConfirmed` the scheduler's part.
On real processes (one run), the upgrade from 0.1.0 to 0.2.0 stopped two voters. After the upgrade to this release they fetched the round, and the cancel was acknowledged and reached
all devices. At the next event the wrong node stopped alone, and the other two curtailed.

The tests replace an expected failure in `CompactRoundTest`, which asked one state machine to pass such a round alone.
