# A new dispatch was taken for a late shortening, and shed nothing

**Found by** an independent test of [that rule](late-shortening-sheds-again.md). After 40 s of 0 and 15 s of shed, a dispatch of 50 s from "now" got 200 and shed nothing. One with a short first step shed 15 s of 65.

**Cause.** The rule compared only the ends of the sheds, so an earlier start passed for a shortening, and it ignored where appended sheds fell.

**Fix.** A shortening starts when the stored revision did, has no longer shed, and appends only future ones. A repeated shed in the past of an ended event is refused again, as it was before [a related fix](dispatch-after-elapsed-zero-cut.md).

**Tests.** `dispatchesAShedThatStartsEarlierInItsDocumentThanThePreviousOne` and `dispatchesAShorterShedWhoseSuccessorWouldAlreadyHaveBegun` in `StandingDispatchTest`.
