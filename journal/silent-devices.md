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
