"""The checks that must have a case in a run, unless its options say why they have none."""

from history import History

# Each check, with the operations and the extension that produce its cases.
REQUIRED_CHECKS: dict[str, tuple[str, ...]] = {
    "P1 a curtailment is not below the device's number": ("create_event",),
    "P2 one command per sequence number": (),
    "P3 an event is known": ("create_event",),
    "P4 no curtailment after a cancel": ("create_event", "cancel_event"),
    "P5 expiry within the revision's hard end": ("create_event",),
    "P6 no curtailment is sent to a restricted device": ("add_exemption",),
    "P7 the owner stores each acknowledged reading": (),
    "P7 an interval counts once in total": ("create_event",),
    "P8 one hash per version": ("create_event", "read_results"),
    "P10 no command in a refused region": ("create_event",),
    "Ledger: the bills sum to the lines": ("create_event", "payments"),
    "Market: the load is the sum of the members": ("create_event", "markets"),
    "P5 charger: the end is within the hard end": ("create_event", "equipment"),
    "P5 cloud: the end is within the hard end": ("create_event", "equipment"),
    "Sign-on: every site admits a valid token in its role": ("sign_on",),
    "Feed: an accepted event is announced": ("create_event", "webhooks"),
}
EXTENSION_NAMES = {"payments", "markets", "equipment", "sign_on", "webhooks"}


def list_checks_without_cases(history: History) -> list[str]:
    options = history.entries["note"][0]["options"]
    omitted_names = {*options["skip"], *(EXTENSION_NAMES - set(options["extensions"]))}
    return [
        name for name, sources in REQUIRED_CHECKS.items() if omitted_names.isdisjoint(sources) and not history.case_counts[name]
    ]
