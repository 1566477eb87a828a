# A request could give a number for a named value

**Found by** an independent test of the clients.

**How it showed.** `"device_types": [0]` selected a device type, and `"kind": 1` made an opt-out of an exemption.

**Cause.** Jackson reads a number as the position of an enum constant.

**Fix.** A request with such a number gets status 400.

**Cost.** None; no document allows the numbers.

**Test.** `ChecksTest.refusesANumberForANamedValue`.
