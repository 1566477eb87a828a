# An empty `start` curtailed at once

**Found by** an independent test of dispatch.

**How it showed.** A request with `"start": ""`, as a script sends for an unset variable, got status 200 and started the event. `"priority": ""` was 50, and `"until": ""` was permanent.

**Cause.** Jackson reads an empty or blank string as null for a time, number or boolean, and null selects the default.

**Fix.** Request bodies have a mapper of their own, on which that coercion fails. The answer is status 400 with the key and its type.

**Cost.** A client that sent an empty string for a default must leave the key out, or send null.

**Test.** `HttpServerTest.refusesAnEmptyStringForAValueOfAnotherType`.
