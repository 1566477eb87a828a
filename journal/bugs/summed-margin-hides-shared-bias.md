# The console's total margin understated a bias that the regions share

**Found by** reading the fix of the [live interval](live-interval-too-narrow.md). Two regions with margins of 6 MW, of which 5 MW were shed that their meters may hide, gave a total of 8.5 MW instead of 11.4.
For a target of 100 MW, the console then said "Target holds".

**Cause.** It added the margins in quadrature. The API gave one margin per region, so the console could not separate the bias from the sampling error.

**Fix.** A region's status and its rounds also give `unobserved_mw`. `sumMarginsMw` adds those, and the rest of the margins in quadrature, for the verdict and the chart.
Adding whole margins needs no new field, but widens the sampling error of three equal regions by 73%, and would call ordinary events uncertain.

**Cost.** One more field in two API records.

**Test.** The case "the regions' unobserved shed adds up to more than 10%" of `verdict.test.js`.
