# A viewer's searches delay a cancel

**Found by** an independent load test.

**Symptom.** With 5M devices, 40 clients that repeated a device search delayed a cancel by up to 20 s, and connected regions counted as cut off.

**Cause.** A search scanned the directory on a virtual thread that never blocked. Admission allowed 128 of them on 4 carriers, which also run
every other request and the delivery of cancels.

**Fix.** `ScanThrottle` runs every scan of devices, exemptions and audit records in slices of 1,000 elements. The slices of all requests take turns on half of the processors.
A lower limit on concurrent searches would have refused requests, and still left one scan per carrier.

**Cost.** Concurrent searches get at most half of a node's processors.

**Test.** `ScanThrottleTest`.
