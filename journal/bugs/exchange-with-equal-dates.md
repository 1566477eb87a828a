# A meter exchange with equal dates leaves that day missing (open)

## How it showed

An [independent test of meter files](meter-file-changes-past-payments.md) ended one meter and started another on the same date. That day has no readings, and the import reports it with exit status 1.

## Cause

An end date includes its day, so the home has both meters on it. A home's energy is missing where one of its meters is.

## Options

None was built, because each has a counterexample that turns a reported gap into a silent wrong value.

| Option | Why it fails |
|---|---|
| End the old meter at the start of the day | Its last hours are unowned, and a new meter that pads them with 0 shows as shed |
| Count a meter without a value as 0 on that day | Until the old meter's file arrives, the new one's padding counts. So does one meter's part of the interval of the exchange |
| Take the time of the exchange from the old meter's last reading | A late or partial file moves it. Regions also store only periods, and cannot tell an exchange from two meters that overlap |

The remedy stays: give both rows the time of the exchange.

## Test

None shows the missing day. `readings show` lists each meter by itself, so a test must read the home's sum, as a result does. `PremisesMetersTest.reportsAnExchangeOfMetersWithEqualDatesUntilItHasATime` checks the report.
