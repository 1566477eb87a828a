# The performance factor lost a long row's shed in a pause

**Found by** an independent test of markets and payments.

**How it showed.** With hourly meters and two steps of 30 minutes, a resource that shed exactly its commitment had a factor of 0.500.

**Cause.** A row's shed was divided equally among its intervals in the window, and the factor limits a paused interval to its commitment of 0.

**Fix.** For a market, the shed is divided by each interval's dispatched time. That also covers a start or end within an interval.

**Cost.** None. A result's series still divides it equally; its total is the same.

**Test.** `MarketBaselineTest.creditsTheShedOfALongRowToItsDispatchedTime`.
