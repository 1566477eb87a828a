# The console acknowledged a medical list in green, and did not name most lines that protect nobody

## How it showed

An independent test of the console imported 10 good rows, 9 unknown homes and 7 expired rows. The review named four lines of each kind, the result was a green banner for 15 s, and the 9 were listed as "In force".

## Cause

The dialog used the formatter for names, which cuts a list at four, and the banner considered only the outcome. The CLI cut its lists at 20, a replay's report at 1,000, and a removed device counted as enrolled.

## Fix

The review and the Exemptions page show every such line in a warning, which stays until it is dismissed or the tab is reloaded. The banner is a warning too. The center's list marks an exemption that covers no enrolled device,
so that state outlasts the tab. The CLI lists every line, and a replay up to 150,000 of each kind, which is what a log entry holds.

## Cost

The API's exemption has one more field, `covers_no_device`.

## Tests

`ProtectiveImportTest.namesEveryLineThatProtectsNobodyAlsoInAReplay` and `ConsoleStateTest.warnsOfEveryLineOfAMedicalListThatProtectsNobody`.
