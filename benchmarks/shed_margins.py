#!/usr/bin/env python3
"""Compares each measured shed that a scenario's status polls returned with the true shed of the preceding second.

Usage: shed_margins.py OUTPUT_DIRECTORY
"""
import json
import sys
from collections import Counter
from pathlib import Path
from typing import Any


def read_records(file: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in file.read_text().splitlines()]


def main() -> None:
    output_directory = Path(sys.argv[1])
    true_mw_by_second: Counter[int] = Counter()
    for record in read_records(output_directory / "truth.jsonl"):
        true_mw_by_second.update(
            {record["start_epoch_s"] + offset: shed_wh * 3600 / 1e6 for offset, shed_wh in enumerate(record["shed_wh"])}
        )
    requests = read_records(output_directory / "operator.jsonl")
    target_mw = next(request["target_mw"] for request in requests if request["action"] == "submit_event")
    cancel_us = next(request["sent_us"] for request in requests if request["action"] == "cancel_event")
    first_poll_us_by_figure: dict[tuple[float, float], int] = {}
    for poll in read_records(output_directory / "event-status.jsonl"):
        if poll["time_us"] < cancel_us and poll.get("margin_mw") is not None:
            first_poll_us_by_figure.setdefault((poll["reported_shed_mw"], poll["margin_mw"]), poll["time_us"])
    errors_mw = [
        (shed_mw - true_mw_by_second[time_us // 1_000_000 - 1], margin_mw)
        for (shed_mw, margin_mw), time_us in first_poll_us_by_figure.items()
    ]
    print(
        f"figure_count={len(errors_mw)} within_margin_count={sum(abs(error) <= margin for error, margin in errors_mw)}",
        f"max_margin_percent={100 * max(margin for _, margin in errors_mw) / target_mw:.2f}",
        "errors_percent=" + ",".join(f"{100 * error / target_mw:.1f}" for error, _ in errors_mw),
    )


if __name__ == "__main__":
    main()
