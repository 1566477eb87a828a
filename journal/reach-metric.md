# Reach time as a metric

**Problem.** The system's main promise, 95% of the devices within 60 s, had no metric and no alert.

| Option | Verdict |
|---|---|
| A shard records the delay of each confirmation | It is in the hottest loop, and a cell whose devices all stay silent would record nothing |
| The center polls the events' status | That scans every device of an event |
| The cell's leader asks about a sample | A failover would lose the case that matters most |
| **Every voter asks about a sample of 2,000 devices** | Chosen. One observation per event or cancel, which ends just after 60 s even if no device confirms |

It begins when the command is due in the cell, so it omits the quote and the delivery by the center. `GridshedEventUndelivered` covers those.

## Against a real Prometheus

[`prometheus_check.py`](prototypes/restart/prometheus_check.py) let Prometheus 2.34 scrape nine nodes during a [rolling restart](rolling-restart.md#measured).
All 34 rules were healthy, and each of the dashboard's 22 queries returned values with the labels of its legend. The restart raised no alert. The only one that fired was the test event's `unsustainable`, from before the restart.
In a second run the devices were paused for 100 s, and `GridshedSlowReach` fired.

No Grafana was available, so the dashboard's layout has not been seen.
