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

## A whole cell that starts with wrong clocks

A cell that restarted 300 s behind let curtailments overrun their expiry by the length of its outage. One that started 2 h ahead logged that time, ended
its exemptions, and after the repair of its clocks stayed 2 h ahead, because logged time never decreases. No vote inside the cell can notice either.

| Question | Options | Choice |
|---|---|---|
| Whom to believe | The center; or a vote of all sites | A vote. One wrong NTP source at the center would otherwise spread to every cell that restarts |
| When to compare | Always; or until confirmed | Until confirmed. After that the monotonic clock is better evidence than wall clocks, which may all step together |
| A tie | Log the earlier time and tell devices the later one; or serve nothing | Serve nothing. The first keeps dispatching and errs the right way for leases and exemptions, but devices stamp their readings with the time that they are told, and a wrong stamp is a wrong payment |
| A wrong time that is already logged | Keep ended exemptions and revive them; or use the rebuild that follows a restore | The rebuild. It already resends everything that forbids a curtailment before dispatch resumes |
| Who starts that repair | The cell; or an administrator | An administrator. After a blackout in which all hosts lose their clocks, the sites can agree on 1970, and an automatic reset would cancel every event of the utility |

On real processes, with one region 300 s behind and another 2 h ahead, all three sites disagreed and neither cell served. When the second was repaired, it and the center outvoted
the first. No curtailment overran (0 of 10), and no exemption ended (0 of 15).

Offsets of hours hid what larger ones do. We had assumed that the reset undoes everything, but with clocks a year ahead a cut-off cell applied retention
to all its unpinned readings and told devices to discard their buffers as expired. Both now wait for another site's confirmation, which costs only disk space. The reset also left
the release times of curtailed devices in the future, so a minimum rest excluded them for that year. It now lowers them.

## Known limits

- A cell that starts with wrong clocks and reaches no other site cannot notice. If that time is past a program's next season start, the season counts restart early, and a reset does not restore them.
- The voter count comes from the configuration at start, not from the log's membership.
