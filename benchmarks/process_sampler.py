"""Samples Linux's counters of the machine and of every thread of a process tree, and sums them over a time range."""

import os
import re
import threading
import time
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

SAMPLE_PERIOD_S = 0.25
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
MACHINE_COLUMNS = ("user", "user", "kernel", "idle", "disk", "kernel", "kernel", "steal")
# The first match names a thread's group. Linux cuts a thread's name at 15 characters.
THREAD_GROUPS = (
    ("shards", r"gateway-shard"),
    ("loops", r"fleet-\d"),
    ("gc", r"GC Thread|G1 |VM Thread"),
    ("jit", r"C[12] Compiler"),
    ("dispatch", r"dispatch-"),
    ("readings", r"readings-"),
    ("history", r"history-"),
    ("pools", r"ForkJoinPool"),
    ("raft", r"grpc|null-|[a-z]+-(\d|control|readings)"),
    ("other", r""),
)


@dataclass(frozen=True)
class Sample:
    time_s: float
    machine_seconds: dict[str, float]
    # Cumulative seconds by thread group and state. The states "kernel", "running" and "runnable" come from counters,
    # and "disk" and "alive" from the samples.
    thread_seconds: dict[tuple[str, str], float]


def list_process_tree(process_id: int) -> list[int]:
    child_ids = [
        int(child) for path in Path(f"/proc/{process_id}/task").glob("*/children") for child in read_file(str(path)).split()
    ]
    return [process_id] + [descendant for child_id in child_ids for descendant in list_process_tree(child_id)]


def read_file(path: str) -> bytes:
    """Returns no bytes for a thread that has exited."""
    try:
        with open(path, "rb", buffering=0) as file:
            return file.read(4096)
    except (FileNotFoundError, ProcessLookupError):
        return b""


class ProcessSampler(threading.Thread):
    def __init__(self, root_process_id: int) -> None:
        super().__init__(daemon=True)
        self.root_process_id = root_process_id
        self.is_stopped = threading.Event()
        self.samples: list[Sample] = []
        self.counters_by_thread: dict[str, tuple[float, float, float]] = {}
        self.group_by_name: dict[tuple[bool, bytes], str] = {}

    def run(self) -> None:
        while not self.is_stopped.is_set():
            start_s = time.time()
            self.samples.append(self.take_sample(start_s))
            self.is_stopped.wait(max(0, start_s + SAMPLE_PERIOD_S - time.time()))

    def get_group(self, is_simulator: bool, name: bytes) -> str:
        if (is_simulator, name) not in self.group_by_name:
            group = next(group for group, pattern in THREAD_GROUPS if re.match(pattern, name.decode()))
            self.group_by_name[is_simulator, name] = ("sim." if is_simulator else "") + group
        return self.group_by_name[is_simulator, name]

    def take_sample(self, time_s: float) -> Sample:
        machine_seconds: dict[str, float] = defaultdict(float)
        for column, ticks in zip(MACHINE_COLUMNS, read_file("/proc/stat").split()[1:]):
            machine_seconds[column] += int(ticks) / TICKS_PER_S
        thread_seconds = defaultdict(float, self.samples[-1].thread_seconds if self.samples else {})
        period_s = time_s - self.samples[-1].time_s if self.samples else 0
        for process_id in list_process_tree(self.root_process_id):
            for path in map(str, Path(f"/proc/{process_id}/task").glob("*")):
                status, schedule = read_file(path + "/stat"), read_file(path + "/schedstat").split()
                if not status or not schedule:
                    continue
                name, _, remainder = status.partition(b"(")[2].rpartition(b")")
                fields = remainder.split()
                group = self.get_group(process_id == self.root_process_id, name)
                counters = (int(fields[12]) / TICKS_PER_S, int(schedule[0]) / 1e9, int(schedule[1]) / 1e9)
                previous = self.counters_by_thread.get(path, (0, 0, 0))
                self.counters_by_thread[path] = counters
                for state, value, previous_value in zip(("kernel", "running", "runnable"), counters, previous):
                    thread_seconds[group, state] += value - previous_value
                thread_seconds[group, "disk"] += period_s * (fields[0] == b"D")
                thread_seconds[group, "alive"] += period_s
        return Sample(time_s, machine_seconds, thread_seconds)

    def describe_range(self, start_s: float, end_s: float, detailed_groups: tuple[str, ...]) -> str:
        """Describes the time between the samples nearest to start_s and end_s."""
        times = [sample.time_s + SAMPLE_PERIOD_S / 2 for sample in self.samples]
        first_index = bisect_left(times, start_s)
        first, last = self.samples[first_index], self.samples[max(first_index + 1, bisect_left(times, end_s))]
        machine = {key: value - first.machine_seconds[key] for key, value in last.machine_seconds.items()}
        threads = {key: value - first.thread_seconds.get(key, 0) for key, value in last.thread_seconds.items()}
        text = "m " + format_shares([machine[column] for column in ("user", "kernel", "disk", "steal", "idle")])
        for group in detailed_groups:
            kernel, running, runnable, disk, alive = (
                threads[group, state] for state in ("kernel", "running", "runnable", "disk", "alive")
            )
            sleeping = max(0, alive - running - runnable - disk)
            text += f" {group} " + format_shares([max(0, running - kernel), kernel, disk, runnable, sleeping])
        busiest = sorted(((value, group) for (group, state), value in threads.items() if state == "running"), reverse=True)[:5]
        return text + " cpu_s " + ",".join(f"{group}:{value:.0f}" for value, group in busiest)


def format_shares(values: list[float]) -> str:
    return "/".join(f"{100 * value / (sum(values) or 1):.0f}" for value in values)
