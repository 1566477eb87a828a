# A home saw its device's curtailments in an earlier home

**Found by** reading, during an independent test of the role `customer_app`.

**How it showed.** After an import gave a device another `home_id`, `GET /v1/homes/{home_id}/events` listed its past curtailments for the new home, and no longer for the old one.

**Cause.** The route read the whole history of the home's present devices.

**Fix.** It reads every enrolled device that was ever in the home, and cuts each curtailment to the times of `HomeHistory`. Changes of home from before the upgrade are not in that history.

**Test.** `CustomerAppTest`.
