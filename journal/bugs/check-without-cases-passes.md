# A black-box run passed although a promise's check had no case

## How it showed

An independent test under faults noticed that the check of stored readings had counted 0 cases since a query parameter was removed. Every run had exited with 0.

## Cause

The checker skipped a comparison that the server refused, and reported only the checks that had cases.

## Fix

A refused comparison is a violation. A run also exits with 2 if the main check of a promise has no case, unless its options omit the operation or extension that produces them.
P9 has no such check, because only a long cut gives it cases; `run_audit.py` requires every check of P1 to P10 over its runs.

## Tests

`test_check_history.py`: `test_fails_readings_whose_comparison_is_refused` and `test_fails_a_main_check_without_cases_if_the_run_has_its_workload`.
