# A home's first program got all of its premises energy

**Found by** an independent test of markets and payments.

**How it showed.** Two curtailed programs of one home were paid 1,094 and 0 Wh, at different rates, for a true 543 and 555. By reading, a program that was curtailed only after the newest device rows got nothing.

**Cause.** The ledger gave the figure to the first treated program by name, and trusted only device rows to say which were treated.

**Fix.** The treated programs share it by their devices' positive shed, or equally if one has no measured device. Premises rows of manifest format 4 also say which were treated.

**Cost.** When an event is next recomputed, such a home gets an adjustment between its programs.

**Test.** `HomeMeasurementsTest.dividesThePremisesShedAmongTheTreatedPrograms`, and the black-box ledger model.
