# A charger accepted every RFID tag

**Found by** a reading of the documented limits. The connector accepted every `Authorize`, and told each charger to accept unknown tags while offline.

**Cause.** Gridshed knows no tags, and refusing all would lock the owner out.

**Fix.** A charger with an enabled local list knows its owner's tags. The connector sets `LocalPreAuthorize`, after which libocpp asks only about tags that are in neither its list nor its cache. It refuses those, and turns unknown tags off for offline use.
An `Authorize` waits until the connector knows which kind of charger it has.

**Not fixable in the connector.** If the tags were only in the former CSMS, the owner's `Authorize` and a stranger's differ only in a number that neither Gridshed nor the charger knows. Many home chargers also send a fixed tag for free charging.
Any rule then admits both or neither. Trusting the first tag was rejected: it locks out a household's second tag, and may choose the stranger's. Such a charger stays open, and the manual says to fill its list first.
A tag that an earlier release accepted can be in the cache. Clearing that could lock out an owner who is only there, so it is left to the operator.

**Cost.** One to three more calls per connection.

**Test.** `ScriptedChargerTest.refusesATagOnlyIfTheChargerAcceptsItsOwnersByItself`.
