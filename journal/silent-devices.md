# The shed of silent devices

**Problem.** After the loss of two nodes, status showed 7.00 ± 0.03 MW against a true 6.3 MW: uncovered devices were scaled in, although they had never received their command.
When a sixth of a fleet rebooted and was silent for a minute, it showed 50 MW against 38 MW. Neither raised an alarm.

**Invariant.** The measured shed contains only devices that were heard within the last keepalive interval and its repetitions. Its margin contains the rest.

A silent device may have lost its link and go on shedding, or have rebooted into its fallback. The servers cannot tell which.

| Option | Verdict |
|---|---|
| Count it, and widen the margin | Not built. A reader that ignores the margin still sees a target that is not delivered. |
| Count nothing, in status and control | Not built. A network outage would curtail as many homes again, and no release could reach the first ones. |
| **Count nothing in status; control presumes the shed until the lease ends** | Chosen. The interval covers both cases, and `devices_silent` leaves the decision to the operator. |

Silence begins at half of `presence_timeout`, 30 s, plus the device's `refresh_s`. The whole timeout would have missed the reboot entirely.

**The price.** After a loss of links, the measured shed is too low by the silent share. After a reboot it is too high until the device is silent and a round has run, which takes up to 40 s.

## Before a device is silent

No single device is overdue in the first seconds after a mass reboot, but the fleet's contacts are already missing.

| Option | Verdict |
|---|---|
| A shorter threshold of silence | Not built. A device with one session is heard only every 25 s. |
| A fall in the rate of arrivals | Not built. It would be the earliest sign, but commands and reconnects synchronize keepalives, so the rate is never steady. |
| **The share of curtailed devices that were heard in the last 16.5 s, against its own range in the last 3 minutes** | Chosen. It needs no knowledge of transports, and a synchronized fleet only widens the range. Twice the missed share enters the margin and the alarm, because as many lost devices are not yet due. |

The figure itself stays, because a lost node causes the same misses for a moment. On real processes, with three nodes and 5% loss, a sixth of 6,000 devices rebooted, and the true shed fell from 3.00 to 2.49 MW:

| Time since the reboot | Status (MW) | Alarm |
|---|---|---|
| The 15 rounds before | 3.00 ± 0.02 | None |
| 7 s | 3.00 ± 0.29 | `devices_silent` |
| 17 s | 2.99 ± 1.03 | `devices_silent` |
| 27 s | 2.58 ± 0.63 | `devices_silent` |
| 37 s | 2.49 ± 0.54 | `devices_silent` |
