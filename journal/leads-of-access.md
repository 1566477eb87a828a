# Leads on access and overload

An independent stress test left these suspicions without following them.

| Lead | Result |
|---|---|
| Concurrent opt-outs of 40,000 devices fail a cancel | [Reproduced and fixed](bugs/large-requests-delay-cancel.md) |
| Every route at its limits of size and concurrency | Two more causes delayed a cancel: [handshakes](bugs/handshake-burst-starves-cancel.md) and [OpenADR documents](bugs/openadr-documents-delay-cancel.md) |
| A region's `GET /v1/exemptions` leaves requests unanswered | [Reproduced and fixed](bugs/exemption-list-fills-heap.md) |
| A program with a decomposed `é` can be defined and never assigned | Reproduced and fixed: the name is normalized as a device file's is. `ReconciliationTest.definesAProgramUnderTheNormalizedNameThatADeviceFileUses` failed before |
| A header with 70,000 columns takes quadratic time | No longer: a dry run took 1.0 s with 7,000 such columns and 2.2 s with 70,000, where it had taken 27 s |
| Each home lookup reads every restriction | True. The scan takes turns with others and [delays no cancel](bugs/searches-delay-cancel.md), so what remains is speed |
| Concurrent reads of a 7-day event's status exhaust the heap | True by calculation, and not run: 128 reads of 240,000 rounds at about 1 kB each. `RoundBudget` now bounds the rounds in flight |
| Four staged files of readings fill the center's disk, which stops the node | True by calculation, and not run. `StagingStream` now refuses a file that would leave under 1 GiB |
| A request for a regional result version is not audited | See [the leads on results](leads-of-results.md) |

## State that grows

| State | Result |
|---|---|
| Gateway slots | Refuted by reading. `DenseSlots` gives each device index at most one slot, so a node never has more slots than its region has ever had devices |
| Finished events | [Fixed since](sealed-events.md). Results, command histories and restores read them from the heap, so moving them to disk was a new design |
| Opt-outs for one event | [Fixed since](bugs/event-opt-outs-never-freed.md). An OpenADR event can be continued at any later time, and inherits them; a region without a share never learns that the event ended. Dropping one too early curtails a protected home, so this needs an agreed end of the event from the center |
