# Batteries were sent an undocumented power

**Found by** an independent test of dispatch.

Unless an event sets a power, every battery gets `power_w=2147483647`. No document defined that value, so a battery whose inverter exceeds its enrolled power had no
reason to limit itself.

**Fix.** The device protocol defines it as the enrolled `rated_kw`, which is what `device show` already said. Sending the rating itself would change the content of commands
whose sequence numbers devices hold, and would need a release whenever an import corrects a rating.

**Test.** `BatteryCommandTest` compares the value that a cell sends with the protocol's text.
