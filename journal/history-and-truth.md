# What the history records, and how truth is summed

**Problem.** The promise checks and `report.json` may use only the history, also when several machines wrote it. A literal
log of a 5M-device run would have 400,000 replies and 80,000 reading acknowledgements a second. The row counts below are
arithmetic from those rates, not measurements.

## Repeated replies

A reply that repeats a confirmed state may be left out, unless a cancel, amend or exemption was sent since the
confirmation. Read with "its first confirmation", one cancel makes all 4.75M devices log every primary reply for the rest of
the run: 190,000 rows a second, nearly all of idle devices. But every sync is a confirmation. So for a release we log its
next confirmation after such a request, once, and its replies are quiet again. A curtailment gets no such row, because a
curtailment that is repeated after a cancel is exactly what the check must see.

## Acknowledged readings

One row per acknowledgement is 60M rows for `peak-event.yaml`. One row per run of consecutive intervals is a few per device.
The first version had only that, and its runs straddled the event's window, so the P7 check could compare counts but never
energy. Runs now also end where curtailment starts or stops, and curtailed runs hold at most 10 readings.

## True shed

| Option | Cost | Error |
|---|---|---|
| Sample every curtailed appliance each second | 1.2M model steps and cache misses a second | Sampling error at each command |
| Keep a running sum of power | None | An appliance that switches between two syncs is seen up to 12 s late, so energy is wrong |
| Credit the exact energy difference whenever the agent touches the appliance, spread over the elapsed seconds | A few additions per sync | None in total; the curve is smoothed over up to 30 s |

We chose the third. The agent touches the appliance at each command and each interval boundary, so the steps that matter are
sharp, and the total over the verifier's window is exact up to the device's estimate of region time. The running sum remains
for live display only.

The window comes from the operator's requests, not from the result: a verifier with a wrong window must not move the truth
with it. The one exception is a region that a cancel did not reach, whose real end no client can observe.

## Backlog times

Random outages last up to 10 minutes at p99. Among 900,000 reconnecting devices hundreds are in one, so the plain maximum
would measure the outage distribution. `drain_s` leaves out devices whose link went down again, and the report counts them.
