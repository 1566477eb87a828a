# A charger's results were read by index

## How it showed

In an independent test, a charger answered `GetConfiguration` with all of its keys. `HeartbeatInterval=300` meant several outlets and a disabled local list, so it was excluded and accepted every tag.

## Cause

Both dialects took a list's first item. Where 2.0.1 matched a name, it ignored the component, although several have a variable `Enabled`.

## Fix

Each item is found by its key, or by its component, variable and status. The vendors' lists were already matched by identifier.

## Tests

`ScriptedChargerTest.refusesATagOnlyIfTheChargerAcceptsItsOwnersByItself` now lists other items first, and failed before the fix.
