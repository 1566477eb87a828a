# Appliance models, and what "no comfort limit is crossed" can mean

## Stepping

A home's load without curtailment must not depend on the server. With variable time steps it would: each command or
report would split a step and change the rounding, and in time a thermostat's switching instants. Exact event-driven
solutions avoid that but need a root finder per model once the outdoor temperature moves. We chose a fixed one-minute
grid with a random phase per device. The baseline changes only on the grid, and a command inside a step changes that
step's mean power. A test advances two copies at different times, commands one, and compares their baselines.

The thermostat reproduces the figures that earlier research gave for the same parameters (2.1, 1.0 and 0.3 kW of shed
by hour, 1.1-1.4 kW of rebound): we measure 2.11, 0.99, 0.23 and 1.38 kW. With 50% cycling over 30 minutes it sheds
1.0 kW in the first hour, against 0.8 kW there; we did not find the cause.

## The water heater

The first version reheated from 2.5 °C above the 40 °C limit, and its violation check (heat withheld while below the
limit) counted zero. That check was too kind. Comparing each tank with its own baseline showed that 2.6% fell below
40 °C only because they were curtailed: a shower takes heat out faster than the element returns it, and they started
colder.

50,000 tanks, curtailed from 16:00 to 19:00 and observed until 20:00. Without curtailment 0.80% fall below 40 °C.

| Reheat from | Below 40 °C only because curtailed | Shed by hour, W |
|---|---|---|
| 42.5 °C | 2.59% | 173, 428, 446 |
| 45.5 °C | 0.44% | 137, 293, 287 |
| 47.5 °C | 0.16% | 93, 180, 174 |
| A reserve for a 35 L draw | 0.96% | 157, 375, 385 |
| A reserve for a 45 L draw | 0.38% | 131, 301, 306 |
| A reserve for a 60 L draw (chosen) | 0.08% | 79, 178, 181 |

At equal shed, a reserve scaled to the tank halves the crossings of a fixed margin at the cautious end. No setting that
sheds anything reaches zero, because draws are unbounded and unknown in advance. We took the cautious one: water heaters
supply little of the target, and cold water is what makes residents leave a program. The price is a shed below the
0.2-0.5 kW that field studies are said to report.

### Why zero is out of reach

A tank sheds only while its baseline would be heating, and is then colder than that baseline. If a draw begins now, both
elements run at full power, so the curtailed tank stays the colder one. The draw takes out about 8 kW at 40 °C against the
element's 4.5 kW, so both cool, and some length of draw takes one across the limit and not the other. Any shed therefore
has a positive probability of a crossing, and only its size is a choice.

We measured the cautious end, and one idea for beating the trade-off: start the element as soon as a draw has lasted three
minutes. 200,000 tanks, of which 0.77% fall below 40 °C uncurtailed.

| Reserve | Below 40 °C only because curtailed | Mean and largest depth, °C | Mean shed, W |
|---|---|---|---|
| 60 L (kept) | 125 (0.06%) | 0.6, 2.0 | 149 |
| 60 L, and heat during a long draw | 106 | 0.6, 1.9 | 147 |
| 80 L | 11 | 0.4, 1.2 | 55 |
| 100 L | 1 | 0.4 | 9 |
| 120 L | 0 | | 0 |

Reacting to the draw gains little, because the reserve's threshold has usually started the element by then; we left it out.

## Response of each model

Mean watts per device for an event from 16:00 to 19:00 with the default actions (20,000 devices of each type):

| Type | Load | Shed in hour 1 | Hour 2 | Hour 3 | First hour after release |
|---|---|---|---|---|---|
| `thermostat` | 2,113 | 2,108 | 991 | 226 | -1,381 |
| `water_heater` | 432 | 80 | 179 | 186 | -460 |
| `battery` | 0 | 4,999 | 2,244 | 0 | -2,000 |
| `ev_charger` | 812 | 580 | 820 | 1,036 | -1,290 |
