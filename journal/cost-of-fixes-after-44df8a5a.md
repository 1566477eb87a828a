# What the fixes after 44df8a5a cost

Each bug's entry has its own cost. This run compares 72a87e4e with 44df8a5a, alternately, on an AMD EPYC virtual machine with 32 cores:

```sh
EVENT='action: submit_event, scope: all, target_mw: 450, end_at_s: 3600'
./gridshed bench --device-count 2000000 --set telemetry.history_h=0 --set duration_s=50 \
  --set "timeline=[{at_s: 10, event_id: E1, $EVENT}, {at_s: 30, action: cancel_event, event_id: E1}]"
```

| Three runs, in order | 44df8a5a | 72a87e4e |
|---|---|---|
| Wall time with enrollment, s | 184, 129, 138 | 154, 151, 127 |
| CPU of servers and simulator, s | 2,292, 1,740, 1,885 | 1,955, 1,921, 1,516 |
| The host's delay of the virtual CPUs, s | 1,152, 198, 176 | 448, 474, 44 |
| Live heap per device and node, bytes | 398, 417, 424 | 395, 404, 404 |

No run had a violation. No cost shows, but the host's delay varies more than the two versions do, so a cost of 10% would not show either.
The reach times were cut from the recorded output, and are not known. The comparison at 5M devices is still to be made.
