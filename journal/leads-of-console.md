# Leads on the console and `device show`

| Lead | What we did and saw |
|---|---|
| Random runs might show a state that the device does not hold | Fixed: [one cause](bugs/until-ignores-displaced-lease.md). Then the simulation's check reported nothing in 155 seeds. Nor did 1,867 comparisons on three server processes with 48 devices, 19 events, 14 cancels, 7 amends, 9 moves, 2 restarts and link outages |
| A failover was never tried in a browser | Refuted by `ConsoleEndToEndTest`: the killed leader's tab says "No current data", and Stop all at another node releases the devices |
| `unfinished_only` ends at the hard end | [Fixed](bugs/finished-event-still-curtails.md) |
| A proof's release time, a refused result request, the guard's capacity, raw messages, a region that has lost an event | [Fixed](bugs/misleading-proof-audit-and-messages.md) |
| A preview says "left out" where the creation will be refused | Already fixed; `ConsoleStateTest` now shows it |
| The proof of a moved device was never viewed | `ConsoleStateTest` views it. The second region's row is a substituted response |
| "Ended" may hide a region that has not received an earlier end | Refuted by `EventViewsTest.reportsTheHardEndOfARegionThatHasNotReceivedAnEarlierEnd` |
| A device that is moved while offline still holds its former region's lease | [Fixed](bugs/unknown-lease-not-shown.md) |
| After a region's restore, `device show` lacks a former region's commands of a device that 0.1.0 had moved, with no note | Open: not reproduced |
| A device replaces its bounds on region time with the wider ones of a late reply | Open. Seen once in the simulation: it returned 12 s early, which the protocol allows |
| Other browsers | Open: not tried |
