# An exemption of a curtailed charger was acknowledged after a restore

**Found** by seed 5450155 at bc4d1aba, one of about 2,000. The acknowledgement came half a second before the charger's release, and would also have come for an offline one.

**Cause.** An exemption stays `pending` for equipment that has a lease and has not confirmed its release. A restored or rebuilt cell does not know every lease of its predecessor.

**Fix.** For 15 minutes after a rebuild, all unconfirmed equipment counts as leased. **Test:** `EquipmentReleasesTest`.
