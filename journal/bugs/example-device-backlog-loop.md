# The example device never uploads a long backlog

**Found by** an independent test of the device protocol.

**Symptom.** With 1,200 buffered readings, the device reconnected over 70 times in 40 s and stored none.

**Cause.** It sent as many readings as its credit allowed, up to 2,880, in one payload. Above 64 KiB a node closes the connection. It also
postponed a granted start at each sync, so a delay above 25 s never ended.

**Fix.** It sends at most 500 readings at a time, which fit with any values, and keeps the earlier start of two grants. The protocol's text now gives that number.

**Cost.** A backlog of 48 hours at 60 s takes six uploads.

**Test.** `examples/test_mqtt_device.py`.
