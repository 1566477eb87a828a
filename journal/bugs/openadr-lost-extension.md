# An extension that a partition delayed past the end was acknowledged and dropped

**Found by** an independent test of the connectors.

**How it showed.** The link healed after the original end. The repeated `PUT` got 200 with no device curtailed for the remaining 29 minutes.
A polled extension was not even counted as refused.

**Cause.** A region refuses an amend of an event that has ended. The center took "delivered" for "applied", and kept the document.

**Fix.** The task `steps` dispatches the rest as the next identifier as soon as one region has refused. That region is pending until it has the new
event. Taking the document back was the alternative, but OpenADR cannot tell a polled server, and the grid operator still wants the shed.

**Cost.** A region that did apply the extension has its dispatch event replaced.

**Tests.** `AmendmentTest.dispatchesTheRestOfAnExtensionThatArrivedAfterTheEnd`. `RandomRevisionsTest` compares the regions' targets with the
newest document under random changes, partitions and failovers.
