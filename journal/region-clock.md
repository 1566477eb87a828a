# Region time

## Problem

Devices bound their leases by the region time in sync replies. A node whose time is behind lengthens a curtailment. A
node whose time is far ahead does permanent harm, because logged time never decreases. Wall clocks step, and a suspended
virtual machine's monotonic clock can stand still. All figures here are from simulated clocks in `RegionClockTest`.

## Slewing

The simple design slews each node toward the median wall clock at a limited rate. After most wall clocks step by an hour,
every node sits at that limit for months, and nothing corrects the differences between oscillators. At 150 ppm they reach
the 1 s skew limit in under two hours.

We split the budget: 250 ppm toward the median region time, and 250 ppm toward the median wall clock. With both, three
nodes stay within 10 ms over 10,000 s after such a step. With the first term removed, the same test fails. Both terms
plus 200 ppm of oscillator error stay below the 1,000 ppm that the agent allows.

## Disagreement

With three voters and one down, two nodes that disagree cannot tell which is wrong.

| Option | Problem |
|---|---|
| Keep serving until a majority proves the node wrong | The suspended node serves a time that is too early. |
| Stop, and copy a serving peer | Each can copy the other, so the right clock may take the wrong time. |
| Stop, and step to the upper median of all region times | Chosen. Both take the later time, which can only shorten a curtailment. |

A resumed node could serve for up to a second before its next sample. Validity therefore also requires that the clock is
not more than 1 s behind the last logged time. During an event, rounds keep that time at most 10 s old, so a shorter
suspension can still go unnoticed until the sample.

## Known limits

- A cell that restarts with wall clocks behind real time, but ahead of its log, cannot notice.
- A cell that starts with most wall clocks far ahead logs that time, and returns at only 250 ppm. With just two voters up,
  one such clock was enough, until the [fault audit](fault-audit.md) made a start wait for the third.
- The voter count comes from the configuration at start, not from the log's membership.
