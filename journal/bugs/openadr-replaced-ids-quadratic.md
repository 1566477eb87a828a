# The replacements of one event took quadratic memory

**Found by** reading, after [a deletion had exhausted a heap](openadr-delete-exhausts-heap.md). The n-th dispatch event listed all n - 1 earlier ones, at the center, in its
decision and in each region. We saw the list grow, and did not fill a heap.

**Fix.** The identifiers are `ID`, `ID-2` and so on, so a record lists the first and the newest 15, and counts the others. `ReplacedEventIds` gives the whole list to its readers.

**Cost.** Until a region is upgraded, it applies no opt-out or cancel that names an omitted identifier. Stored records keep their lists.

**Test.** `AmendmentTest.listsABoundedNumberOfReplacedEventsAndHonorsACancelOfAnOmittedOne`.
