# An exemption of a curtailed charger was acknowledged after a restore

**Found** by seeds 5450155 and 5410323 at bc4d1aba, of about 4,000. In the first, the acknowledgement came half a second before the charger's release, and would also have come for an offline one.

**Cause.** An exemption stays `pending` for equipment that has a lease and has not confirmed its release. A restored or rebuilt cell does not know every lease of its predecessor.

**Fix.** For 15 minutes after a rebuild, all unconfirmed equipment counts as leased. **Test:** `EquipmentReleasesTest`.
