# A scenario showed an incomplete result as an error of 31%

**Found by** one of six runs with 100,000 connections, for an event of 17 s. Its history was not kept.

**Cause.** The result was requested 65 s after the cancel, which can be 5 s after the end of the window's last interval. At 44df8a5a, 1,500 devices with a request 14 s after that end gave -39.7%.
The result had readings for 86.8% of its intervals and said so, and its 95% interval covered the truth. The scenario's summary showed only the error.
A 70 s event of 20,000 devices did the same at 4bb5165b: with its cancel 2 s into an interval, it was 13.8% low at a coverage of 76.2%, and its interval was -63 to 145 kWh around a true 36.5.

**Wrong guess.** Two runs of 3,000 devices with all readings gave -15% and -30%. That was sampling error: a fifth of the chargers draw power, for the whole interval. Their standard error of 26% would be 4.5% at 100,000 devices, like the other five runs.

**Fix.** The summary and the report name a coverage below 100%. The next version has the late readings, as before.

**Test.** `ReportBuilderTest.comparesTheWindowsShedAndNamesTheCoverageOfAnIncompleteResult`.
