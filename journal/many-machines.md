# One command per machine

## Problem

Every run on separate machines had needed new scripts, and about 25 minutes of 400 cores. Its checker knew of no fault, so P4 had no true verdict ([time.md](reports/time.md)).
The histories were copied to one machine, and one client read 11M result rows in 200 s.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who starts the processes? | The operator starts `bench machines` everywhere, with the same arguments | A remote shell, or an agent that takes commands. Neither exists on every set of machines |
| How do machines wait for each other? | The coordinator stores named files, and a request for a missing one waits | A start time in the arguments: a late fleet fails the run, and an early one wastes minutes |
| Who injects a fault? | Each server's machine follows the timeline by itself, and records what it did | One selection at the coordinator, which would then command the others |
| Which node is the leader? | Every machine asks 1 s before the step | Asking at the step: one machine could stop the leader before another has asked, and the second would stop its successor |
| How is a power cut silent? | `SIGSTOP`, and `SIGKILL` at the restart | `SIGKILL` at once, which resets the peers' connections. A packet filter for it would need root |
| Who reads the results' rows? | Each shard reads every Nth page, and the coordinator sorts the files by owner | Every shard reading all pages, which is N times the servers' work. A page has devices of every shard |
| Whose clock? | Every machine measures its offset from the coordinator, with the fastest of 20 requests | Trusting the machines' clocks. P4 compares a device's request with the cancel's acknowledgement without any tolerance |

A lost machine would have left the others waiting for 15 minutes. Every machine therefore keeps a request for the file `failure` open, which also tells the coordinator that it lives.

## What the rehearsals found

- SeaweedFS takes 15 s until its first write. The nodes now start meanwhile.
- A shard that was not the operator wrote out the acknowledged readings of all its devices at **every** operator step, on its event loops. That lay inside every reach time on separate machines, and would have run 2,000 times in `national-event`.
  It also logged every repeated reply after a submit. It now does each only where the operator's shard does. We found this by reading, and did not measure it.

A rehearsal with 302,000 devices, two cells, 60 feeder events and a lost zone ran twice, on 7 server and 2 fleet namespaces:

| Host | Simulator's lag: p99; maximum | Reach, p95 | Violations |
|---|---|---|---|
| 6 cores shared with other work, at a load average of 114 | 11 s; 174 s | 30 s and more | 22 of P4 |
| 8 cores of its own | 0.11 s; 2.9 s | 1.6 to 2.1 s | None |

In the first, the fleet's sockets dropped millions of datagrams. We take that for the cause of the violations, and did not trace them. In the second, reading the result's rows and checking the devices took 5 s.

The method has run only in network namespaces on one machine. There all machines share `/proc/stat`, so the tables' shares of CPU time are those of the whole host.
