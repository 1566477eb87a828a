# A continuous archive

## The problem

A site that lost its disks went back to a daily backup. In a test, 132.8 of an event's 243.0 kWh could then be paid to no home. The
restore of the center reconstructed the lost log from the regions' state in about 15 order-dependent passes. Of the 290 bugs in this
journal, 42 came from restores and rebuilds, 25 of them with a wrong payment or lost data (model-labelled).

## Invariants

1. **The archive of a log is a prefix of its committed history.** It is a sequence of numbered records, each created only if its
   number is free. A node appends only after it has found the last record's last entry in its own log.
2. **Nobody learns of an import, move, program, token, epoch or result before it is archived.** A restored site thus lacks none that
   another site or a client knows, and nothing has to reconstruct one.
3. **Nothing else waits for the archive.** What a center has delivered without it is an event, of which the newest revision wins, or
   an element of a set that only grows. Both merge in any order.
4. **A restore takes the next record number, in a higher generation.** The earlier nodes can then archive nothing, and so, by 2,
   acknowledge nothing that the restored site lacks.
5. **The archived readings log refers only to archived control entries.**
