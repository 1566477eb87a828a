"""The change feed and webhooks."""

import base64
import hmac
import json
import math
from collections import Counter, defaultdict

from history import History, Json, parse_time


def describe_change(item: Json) -> tuple[str | None, ...]:
    """Returns what identifies a change also after a restore of the center, which may give it another sequence."""
    return tuple(item.get(name) for name in ("type", "event_id", "start", "end", "result_version", "payment_run"))


def check_deliveries(history: History) -> None:
    for feed in history.finals["feed"]:
        secret = base64.b64decode(history.requests["set_webhook"][0].attempts[-1]["response"]["secret"].removeprefix("whsec_"))
        delivered: list[Json] = []
        for entry in history.entries["webhook"]:
            headers = entry["headers"]
            content = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.{entry['body']}".encode()
            signature = "v1," + base64.b64encode(hmac.digest(secret, content, "sha256")).decode()
            history.check_case("Webhook: the signature is valid", headers["webhook-signature"] == signature, entry)
            delivered += json.loads(entry["body"])["items"] if entry["is_accepted"] else []
        polled = [item for entry in history.list_responses("poll_feed") for item in entry["response"]["items"]]
        changes = {item["sequence"]: describe_change(item) for item in feed["value"]}
        for name, items in (("Webhook", delivered), ("Feed", polled)):
            sequences = list(dict.fromkeys(item["sequence"] for item in items))
            history.check_case(f"{name}: changes first arrive in order", sequences == sorted(sequences))
            for sequence, change in changes.items():
                history.check_case(f"{name}: each change arrives", sequence in sequences, sequence, change)
            for item in items:
                if not history.may_be_lost("center", parse_time(item["time"])):
                    history.check_case(
                        f"{name}: a change stays in the feed", changes.get(item["sequence"]) == describe_change(item), item
                    )
        for sequence, count in Counter(item["sequence"] for item in polled).items():
            history.check_case("Feed: a cursor returns each change once", count == 1, sequence)


def check_cancelled_regions(history: History, event_id: str, started: list[Json]) -> None:
    """A cancel that stays pending is in effect in some regions, whose homes get no later start."""
    stable_rows = list(history.initial_rows.values())[history.entries["note"][0]["options"]["hot_device_count"] :]
    for request in history.requests["cancel"]:
        for region, time in request.effective_times.items() if (request.subject_id, request.site) == (event_id, "center") else ():
            home_ids = {row["home_id"] for row in stable_rows if row["cell"] == region}
            late = [item for item in started if parse_time(item["start"]) > time and home_ids.intersection(item["home_ids"])]
            history.check_case("Feed: an event does not start in a region that has its cancel", not late, request, late)


def check_changes(history: History) -> None:
    for feed in history.finals["feed"]:
        items: dict[tuple[str, str | None], list[Json]] = defaultdict(list)
        for item in feed["value"]:
            items[item["type"], item.get("event_id")].append(item)
        summaries = {entry["event_id"]: entry["value"].get("event") for entry in history.finals["event"]}
        for event_id, create in history.creates.items():
            if create.is_refused:
                history.check_case(
                    "Feed: a refused event has no change",
                    not any(key[1] == event_id and value for key, value in items.items()),
                    create,
                )
            if not create.accepted:
                continue
            scheduled, started, cancelled, ended = (
                items[f"event_{name}", event_id] for name in ("scheduled", "started", "cancelled", "ended")
            )
            history.check_case("Feed: an accepted event is announced", scheduled, create)
            history.check_case("Feed: a finished event is cancelled or ended", cancelled or ended, event_id, summaries[event_id])
            notified_ids = {home_id for item in scheduled for home_id in item["home_ids"]}
            for device_id in {entry["device_id"] for entry in history.event_curtailments[event_id]}:
                if history.is_device_unchanged(device_id):
                    history.check_case(
                        "Feed: a curtailed home is notified",
                        history.initial_rows[device_id]["home_id"] in notified_ids,
                        event_id,
                        device_id,
                    )
            check_cancelled_regions(history, event_id, started)
            # A region that lacks a pending cancel does start the event.
            cancel_time = min(
                (
                    request.acknowledgement_time
                    for request in history.requests["cancel"]
                    if request.subject_id == event_id and request.site == "center"
                ),
                default=math.inf,
            )
            for item in started:
                history.check_case(
                    "Feed: a cancelled event does not start", parse_time(item["start"]) <= cancel_time, cancel_time, item
                )
            if (summary := summaries[event_id]) and summary["state"] == "ended":
                last: Json = max(
                    scheduled + items["event_rescheduled", event_id], key=lambda item: int(item["sequence"]), default={}
                )
                history.check_case(
                    "Feed: the last announced end is the event's", last.get("end") == summary["end"] or cancelled, summary, last
                )
        for entry in history.list_responses("request_result"):
            if manifest := entry["response"].get("event", {}).get("manifest"):
                versions = [item["result_version"] for item in items["result_published", manifest["event_id"]]]
                history.check_case(
                    "Feed: a result version is announced",
                    manifest["version"] in versions,
                    manifest["event_id"],
                    manifest["version"],
                    versions,
                )
        approved_runs = {entry["response"]["run"] for entry in history.list_responses("approve_run")}
        for run in approved_runs:
            history.check_case(
                "Feed: an approved run is announced",
                run in [item["payment_run"] for item in items["payments_approved", None]],
                run,
            )
