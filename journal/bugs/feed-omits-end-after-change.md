# A home that left an event's scope got no end in the feed

## How it showed

A home got `event_started`. An import then gave its device another feeder or home, and the home got no `event_ended`, so its app showed the event for good.

## Cause

Each change listed the homes that were in the scope at its own time.

## Fix

From version 7 on, an end or cancel stores the feed's position before its event's first change. It lists each home with which a device was in the audience at any change since then. `ListingHistory` already had those listings.

| Option | Why not |
|---|---|
| Change only the reader | A stored change would list other homes after the upgrade, also between two pages |
| Announce a cancel at the import | Each import would have to compare its devices with every open event |

## Cost

A home that was in the scope only between two changes of its event can get an end without a start, as one that joins the scope already does.

## Tests

`ChangeFeedTest.announcesTheEndToAHomeWhoseDeviceHasLeftTheScope` was expected to fail. `announcesTheEndOnceToEachHomeThatADeviceHadDuringTheEvent` covers changes of home. Both fail at version 6.
