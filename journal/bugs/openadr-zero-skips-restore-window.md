# An amendment of the present step to zero returned all load at once

**Found by** independent tests of the connectors and of input documents.

**How it showed.** With a later step left, 20 heaters returned within 5 s instead of over 12 minutes.

**Cause.** The later step has another start, so the amendment was a replacement, whose cancel has no ramp.

**Fix.** The cancel has the restore window as its ramp if the document's first interval has begun. A postponement still releases at once. It costs nothing.

**Test.** `AmendmentTest.restoresGraduallyWhenThePresentStepBecomesZero`.
