# The default verification method

## Problem

Markets settle on day-matching baselines, which estimate an event day from earlier days. Events fall on unusual days, so the
error may not average out over a fleet. `control_group` is the default because it was the only method without a large bias on
every data set below.

## Placebo events on public data, before c091634

`baseline compute` ran on the 8 hottest working days of each data set, from 16:00 to 19:00. No event took place, so any shed is error.
Cells are bias / RMSE of the event's total / RMSE per device, in percent of metered load. A positive bias is an overpayment.

| Method | Ausgrid, 17 homes | SGSC, 22 homes | ResStock, 50 simulated air conditioners |
|---|---|---|---|
| `average_10` | −35.8 / 60 / 99 | −3.7 / 17 / 94 | −19.4 / 22 / 31 |
| `caiso_10_in_10` | −35.5 / 55 / 92 | −6.9 / 14 / 93 | −7.9 / 12 / 23 |
| `caiso_5_in_10` | −2.9 / 35 / 75 | +37.5 / 42 / 109 | +9.6 / 10 / 28 |
| `pjm_4_of_5` | +12.7 / 29 / 96 | +27.3 / 38 / 110 | +3.6 / 6 / 25 |
| `nyiso_5_of_10` | +10.5 / 45 / 76, for 91 of 136 | +76.2 / 100 / 121, for 22 of 176 | +4.9 / 7 / 23 |
| `ercot_8_of_10` | +36.3 / 58 / 174 | +36.3 / 96 / 298 | +10.0 / 14 / 47 |
| `control_group` | +2.2 / 34 / 72 | +2.9 / 42 / 103 | +0.1 / 6 / 19 |

NYISO's screening left the other home-events without a baseline. For `control_group`, each half of three random splits per day served
as the other half's controls. Its RMSE here comes from having only 8 to 25 controls and shrinks with their number; the bias of a
day-matching method does not.

The data is not in this repository. Credits: Ausgrid, "Solar home electricity data" (CC BY 3.0 AU; one half-hour of each hour,
doubled); © Commonwealth of Australia, "Smart-Grid Smart-City Customer Trial Data" (CC BY 3.0 AU); National Renewable Energy
Laboratory, "End-Use Load Profiles for the U.S. Building Stock" (CC BY 4.0), by way of the CityLearn project (MIT), converted to
electric load. The licensors do not endorse this project.
