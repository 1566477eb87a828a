"""What a result row settles after its window, against the confirmations that the device has sent."""

from expected_dispatch import CONFIRMATION_S
from history import History, READING_INTERVAL_S, get_number, get_site
from result_checks import find_settled_end, get_window, list_rows


def list_confirmation_times(history: History, device_id: str, region: str, time: float) -> list[float]:
    """Returns when region answered a status with the state that the device had there at time, or a later one."""
    replies = [entry for entry in history.commands[device_id] if "request_sent_time" in entry and get_site(entry) == region]
    numbers = [get_number(entry["command"]) for entry in replies if entry["request_sent_time"] >= time]
    return [entry["time"] for entry in replies if numbers and tuple(entry["request_number"]) >= min(numbers)]


def check_overruns(history: History) -> None:
    fault_periods = history.list_fault_periods()
    for entry in history.finals["evidence"]:
        region, (start_s, end_s) = entry["manifest"]["region"], get_window(entry["manifest"]["parameters"])
        window_count = (end_s - start_s) // READING_INTERVAL_S
        loss_time = max((loss["time"] for loss in history.site_losses if region in loss["sites"]), default=0)
        for participant in (row["participant"] for row in list_rows(entry) if row["participant"]["treated"]):
            settled_count = find_settled_end(participant, window_count)
            middle_time = start_s + (settled_count - 0.5) * READING_INTERVAL_S
            logged_times = [
                time + CONFIRMATION_S
                for time in list_confirmation_times(history, participant["device_id"], region, end_s)
                if time > loss_time
                and not any(
                    fault["site"] == region and start < time + CONFIRMATION_S and time < end
                    for start, end, fault in fault_periods
                )
            ]
            history.check_case(
                "P7 an overrun ends with the device's confirmation",
                settled_count == window_count or middle_time <= min(logged_times, default=middle_time),
                entry["event_id"],
                middle_time,
                logged_times[:1],
                participant,
            )
