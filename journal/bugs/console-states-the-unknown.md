# The console and the CLI stated what they did not know

## How it showed

In independent tests:

| Statement | Truth | Now |
|---|---|---|
| "Every device returns within 30 s" after a cancel | Offline devices stayed curtailed for 11 minutes | A region's status has `unconfirmed_lease_end`, and the console shows both times |
| "No round has run" | The event's only region was paused | The rounds are unknown |
| A peak rebound | It lacked that region | It is marked as partial |
| `Last heard: never` | The region had restarted, and observations are not stored | Unknown |
| A home earned nothing because it "is exempt" | The exemption was newer than the events | Only an exemption from before the newest run counts, with its start |

## Still open

An exemption that has ended explains nothing, because its record has no time of removal.

## Tests

`verdict.test.js`, which fails without the fix, and `absence.test.js`. The other three are changes of text without a test.
