# Coverage-guided fuzzing of the device protocol

## Problem

Every parser that a device can reach is our own code, apart from MQTT framing and TLS. The property tests mutate valid
messages blindly. A mutated datagram fails authentication, so they never feed a payload parser through the session code.

## Design

Two targets encrypt the fuzzer's bytes with the session's key before delivery, and a test checks that their seeds pass
authentication. The cipher is not instrumented: its branches would look like progress.

The targets are plain classes, and Jazzer 0.30.0 drives them from a script. We did not try its JUnit integration: a
plain replay test needs no agent in the test JVM.

Allocation is measured per input with the thread's allocation counter. The first version failed on every input, at
358 kB: it counted the fixture's own session table. Only the parse is measured now, and only a second excess counts,
since the first run of a code path loads classes.

## Results

240 s per target, one process each, on a busy shared 32-core machine. Edges include the instrumented test fixture and, for
MQTT, Jackson's parser.

| Target | Executions | Edges | Corpus | Failures |
|---|---|---|---|---|
| `NODE_DATAGRAM` | 989,562 | 756 | 117 | 0 |
| `DEVICE_DATAGRAM` | 948,344 | 769 | 117 | 0 |
| `NODE_PLAINTEXT` | 741,991 | 777 | 157 | 0 |
| `DEVICE_PLAINTEXT` | 728,428 | 858 | 135 | 0 |
| `READING_CHUNK` | 1,725,949 | 174 | 61 | 0 |
| `MQTT_UPLINK` | 686,710 | 2,320 | 1,241 | 0 |
| `MQTT_DOWNLINK` | 3,220,477 | 2,681 | 1,669 | 0 |

Four of the five binary targets gained no edge in the second half of their runs, and one gained two. The MQTT targets
were still gaining, and their inputs had grown to only 33 kB and 10 kB of the 64 KiB limit. Longer runs there are worthwhile.

A run without findings proves little unless the harness can fail, so we injected two bugs behind the authentication:

| Injected bug | Found after |
|---|---|
| No range check on `probe_delay_ms`, so that a constructor throws | 565 executions |
| A buffer allocated from the node list's declared length | 381 executions |
