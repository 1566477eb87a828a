# The forecast of capacity

## Problem

A preview of a later event started from the present load. At 07:00 the quote for 17:00 was 62% below the one made at 17:00.
The only knowledge of the day's shape came from event traces, and so covered only the hours in which events had run.

## Invariant

The forecast of an hour is the preview of that hour. Both are functions of the region's committed state: temperatures, hourly loads, traces and presence.
Any node gives the same answer, and a cut-off region plans with the last weather that it received.

## Options

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Where loads come from | The leader reads a sample, and commits a mean per type and hour | Each node reads its own store: non-voters have none, and voters would disagree. The live power profile: an import of history would teach nothing |
| Where weather is stored | In the region, delivered through the center's outbox | In each quote request: a running event's plan would then differ from its preview |
| Model | A ridge regression with a Cauchy loss, solved with Commons Math, which the response fit already uses | Boosted trees: 56 days are few, and trees cannot extrapolate to the hottest day, which is the one that matters |
| Percentiles | The plan at a low and a high load, combined with a response error | Sampling: three plans for each of 48 hours already take about a second |
| Eligibility by hour | Survey the first and the last hour, and bisect where they differ | 48 scans of the region |

Only thermostats are regressed on temperature. With a few days of history, a charger's evening peak would be taken for an effect of heat.
The daily profile from traces is deleted.

## Result

[The docs](earlier-measurements.md#forecast) have the figures. No constant was changed after the first run, on seed 7 and on the cooling loads.
The aim was an error under 10%, and at most half of the baseline's. With exact weather all three data sets meet it. With a weather error of 1.2 °C, only the `physical` fleet meets both parts.

Wrong guess: that the regression would be the limit. The weather forecast is: the same model goes from 6.1% to 12.8% on the cooling loads.
The study's error is one offset for a whole day, so nothing averages out.

The true sustained capacity would need a bisection for each hour, so the study has two references: the preview at the start, which shares the response model,
and the true shed of the first hour, which does not. The deterministic simulation imports no weather.
