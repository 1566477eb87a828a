"""Single sign-on."""

from collections import Counter

from history import CLOCK_TOLERANCE_S, History, Json

TOKEN_LIFETIME_S = 20  # As in sign_on_workload.py.


def find_expected_role(user: Json) -> str | None:
    if user["is_disabled"] or user["defect"]:
        return None
    return "dispatcher" if "control-room" in user["groups"] else "viewer" if "staff" in user["groups"] else None


def check_sign_on(history: History) -> None:
    for entry in history.entries["sign_on"]:
        response, expected_role = entry["response"], find_expected_role(entry["user"])
        if not expected_role:
            history.check_case(
                "Sign-on: no token for a disabled user, an invalid ID token or no group", response["http_status"] != 200, entry
            )
        elif response["http_status"] == 200:
            principal = response["principal"]
            history.check_case(
                "Sign-on: a token has the user's name and present role",
                (principal["name"], principal["role"]) == (entry["name"], expected_role),
                entry,
            )
        if expected_role:
            history.check_case(
                "Sign-on: an outage is not reported as a refusal", response["http_status"] in (0, 200, 429, 503, 504), entry
            )
    for entry in history.entries["operator"]:
        if "grant" not in entry or entry["response"]["http_status"] in (0, 429, 503, 504):
            continue
        grant, status = entry["grant"], entry["response"]["http_status"]
        if entry["sent_time"] > grant["time"] + TOKEN_LIFETIME_S + CLOCK_TOLERANCE_S:
            history.check_case("Sign-on: every site refuses an expired token", status == 401, entry)
        elif entry["time"] < grant["sent_time"] + TOKEN_LIFETIME_S - 1:
            expected_status = (
                200 if entry["method"] == "GET" else 404 if find_expected_role(grant["user"]) == "dispatcher" else 403
            )
            history.check_case("Sign-on: every site admits a valid token in its role", status == expected_status, entry)
    for audit in history.finals["list_audit"][:1] if history.entries["sign_on"] else []:
        audited_counts = Counter(item["principal"] for item in audit["value"] or [] if item["action"] == "sign_in")
        sign_in_counts = Counter(
            entry["name"]
            for entry in history.entries["sign_on"]
            if entry["response"]["http_status"] == 200
            and not entry["is_renewal"]
            and not history.may_be_lost("center", entry["time"])
        )
        for name, count in sign_in_counts.items():
            history.check_case(
                "Sign-on: each sign-in is audited", audited_counts[name] >= count, name, count, audited_counts[name]
            )
