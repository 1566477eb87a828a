# Spin models small enough for every test run

## Problem

The checks must be exhaustive, take under a minute on two cores, and fail for each rule that is removed. We wrote three
models, because the rules interact only through the committed log and one model would multiply their state spaces. Times
are from a busy shared machine.

## Reductions

| Model | Version | States | Search |
|---|---|---|---|
| `commands.pml` | Two nodes, each with a pending round | 10,803,006 | 59 s |
| | A round picks any earlier state as its basis when it commits; renewals added | 3,139,544 | 10-17 s |
| | One serving node | 74,926 | 0.2 s |
| `restart.pml` | Every barrier followed, query repeated | 12,773,860 | 50 s |
| | Only barriers whose first reply lacks a committed entry | 3,450,672 | 10 s |
| | One query | 1,000,094 | 2.6 s |

The first reduction of each model loses no behavior that matters to a property: it allows more rounds, and drops only
barriers that cannot fail. The second does lose some, so both remain options. We ran each once, and also three terms
(25,389,921 states, 107 s). None found a violation.

The size matters for the injected bugs too. In the first `restart.pml`, depth-first search visited up to 5.3M states before
it reached one. Now compilation dominates, and the 25 checks take 23 s.

## What went wrong

- The bug "send before commit" first gave no counterexample within 100 s. With only "curtailed" and "released" as contents,
  the next state of a curtailed device was always a release, so two contents could not meet at one number. Adding
  renewals made the conflict possible. Until then the P2 assertion had no demonstrated way to fail.
- We expected "no restart rule" to lose a committed entry first. Spin first finds two leaders in one term, from a forgotten
  vote. Each of the rule's parts (entry bound, term bound on votes, term bound on appends, both peers) now has its own bug,
  and the test requires the named property, not just any failure.

These three models found no flaw in the rules. A later model of five voters found two; see
[the Ratis safeguards](ratis-safeguards.md#five-voters-need-more-than-three-replies).
