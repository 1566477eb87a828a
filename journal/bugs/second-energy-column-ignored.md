# A readings file with two energy columns lost rows

**Found by** an independent test of the clients, by reading.

**How it showed.** In a file with `energy_wh` and `energy_kwh`, the rows that filled only the second were skipped as missing readings, without a report.

**Cause.** The header selected one column for the whole file.

**Fix.** Each row is read from `energy_wh` or, if that is empty, from `energy_kwh`. We did not compare two filled cells: an export often rounds its kWh.

**Cost.** None measured.

**Test.** `ReadingColumnsTest.readsEachRowFromTheEnergyColumnThatItFills`.
