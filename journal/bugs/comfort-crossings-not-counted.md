# No report counted the water heaters that a curtailment left too cold

**Found by** the study of [appliance comfort](../appliance-comfort.md).

**Symptom.** About 0.06% of curtailed tanks fell below 40 °C while their baseline did not, and the report showed 0 violations.

**Cause.** The only count was of tanks below the limit while a command kept the element off.

**Fix.** `comfort_crossing_count` counts the others, in the JSON and the text of the report. It is a separate figure, because the same study shows that no
reserve that sheds anything avoids them, whereas a violation is a defect.

**Cost.** None measured. A history of an earlier release reads as 0.

**Test.** `ApplianceTest.countsEveryWaterHeaterThatACurtailmentTakesBelowItsLimit` requires exactly the tanks that it saw below the limit.
