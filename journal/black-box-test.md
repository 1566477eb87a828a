# A check that shares no code with the servers

The project's tests and 12,000 new simulation seeds passed on 0.2.0, in which independent tests then found over a hundred bugs. The simulator uses the
product's own agent, client and codecs, and its models were written with the product. One of those tests is now [`black-box/`](../docs/internals/testing.md#black-box-test):
a load generator and a checker in Python, written from the documents alone.

Taking it in changed its layout and added types. It also became stricter in three ways:

- It allowed curtailments for 12.3 s after an import into an exempt home, which was [a bug](bugs/import-into-exempt-home.md).
- An exception in a device or an operator thread was only printed, and a run could pass with part of its load missing. It now fails the run.
- A history that ends before the final reads passed with most checks untested. It is now refused.

| Option for CI | Verdict |
|---|---|
| A run with faults | Needs root and nine nodes, and its time limits depend on the machine's load |
| The checker on a recorded history and nine doctored copies | Chosen: 1 s. It shows that the checker can fail, but not that the recorder still fits the API |

## A device that moves before its start

Seed 7 reported that a commanded device had no row. It was selected in advance, moved to another region 9 s before its start, applied its release, and never curtailed. The product is right: such a device has no period, and was not eligible at the start.
The check excused that only after an opt-out or exemption. It now also does if the device never curtailed, and its move was sent before the start of each of its commands. In that history, this excuses one of 613 cases.
