#!/usr/bin/env python3
"""Times events and cancels on a cell whose three nodes each have a link of limited packet rate.

It needs root, iproute2 and tbf, and creates all its links in network namespaces of its own. The second event and its cancel
each lose half of the link's rate after 1.5 s. For each step it prints the pushes per command, and the utilization: the
exchanges that 95% of the commands need at the homes' loss rate, as a share of those that an echo program completes meanwhile.
"""

import argparse
import http.client
import json
import os
import re
import socket
import ssl
import subprocess
import sys
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

NODE_COUNT = 3
BASE_PORT = 7400
ECHO_PORT = 7300
CENTER_HOST = "10.78.0.1"
# A packet is charged at least this length, so that the rate is one of datagrams. 50,000 a second are 267 Mbit/s.
MIN_PACKET_BYTES = 667
LOSS = 0.05
STEP_INTERVAL_S = 18
FIRST_STEP_S = 5
HALVING_DELAY_S = 1.5


def run_shell(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


def create_namespace(stack: ExitStack) -> int:
    """Returns the process that holds a new network namespace until stack closes."""
    command = ["unshare", "-n", "sh", "-c", "ip link set lo up; sysctl -qw net.ipv4.ip_forward=1; echo; exec cat"]
    holder = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    holder.stdout.readline()
    return holder.pid


class Link:
    """A node's namespace, behind a router in another. This process's namespace connects the routers, the center and the fleet."""

    def __init__(self, stack: ExitStack, number: int, options: argparse.Namespace) -> None:
        node_pid, router_pid = create_namespace(stack), create_namespace(stack)
        self.host = f"10.77.{number}.2"
        self.in_node, in_router = f"nsenter -t {node_pid} -n", f"nsenter -t {router_pid} -n"
        run_shell(
            f"""set -e
            ip link add v{number} type veth peer name uplink netns {router_pid}
            ip addr add 10.79.{number}.1/24 dev v{number}; ip link set v{number} up
            {in_router} sh -ec 'ip addr add 10.79.{number}.2/24 dev uplink; ip link set uplink up
                ip route add default via 10.79.{number}.1; ip link add downlink type veth peer name eth0 netns {node_pid}
                ip addr add 10.77.{number}.1/24 dev downlink; ip link set downlink up'
            {self.in_node} sh -ec 'ip addr add {self.host}/24 dev eth0; ip link set eth0 up; ip route add default via 10.77.{number}.1'
            ip route add 10.77.{number}.0/24 via 10.79.{number}.2"""
        )
        outbound = (self.in_node, "eth0") if options.bottleneck == "node" else (in_router, "uplink")
        self.interfaces = [outbound] + [(in_router, "downlink")] * options.both_directions
        self.queue_length = options.queue_length

    def set_rate(self, packets_per_s: int) -> None:
        for prefix, device in self.interfaces:
            run_shell(
                f"{prefix} tc qdisc replace dev {device} root handle 1: tbf rate {8 * MIN_PACKET_BYTES * packets_per_s}"
                f" mpu {MIN_PACKET_BYTES} burst 100000 limit {100 * self.queue_length}"
            )

    def count_drops(self) -> int:
        outputs = (run_shell(f"{prefix} tc -s -j qdisc show dev {device}") for prefix, device in self.interfaces)
        return sum(json.loads(output)[0]["drops"] for output in outputs)


def measure_echo_rate(link: Link) -> float:
    """Returns the round trips per second of 62-byte datagrams, with 400 of them outstanding."""
    program = (
        f"import socket; s = socket.socket(type=socket.SOCK_DGRAM); s.bind(('{link.host}', {ECHO_PORT})); print(flush=True)\n"
        "while True: s.sendto(*s.recvfrom(100))"
    )
    with subprocess.Popen([*link.in_node.split(), sys.executable, "-c", program], stdout=subprocess.PIPE) as server:
        try:
            server.stdout.readline()
            with socket.socket(type=socket.SOCK_DGRAM) as client:
                client.connect((link.host, ECHO_PORT))
                client.settimeout(5)
                for _ in range(400):
                    client.send(bytes(62))
                count, start_s = 0, time.monotonic()
                while time.monotonic() - start_s < 2:
                    client.send(client.recv(100))
                    count += 1
                return count / 2
        finally:
            server.kill()


def create_scenario(device_count: int) -> dict:
    event = {"action": "submit_event", "scope": "all", "target_mw": 0.75 * 0.32 * device_count / 1000, "end_at_s": 3600}
    steps = [step | {"event_id": event_id} for event_id in ("E1", "E2") for step in (event, {"action": "cancel_event"})]
    thermostat = {"fraction": 1, "load_kw_mean": 1.6, "shed_kw_mean": 0.32}
    return {
        "name": "limited-link",
        "duration_s": FIRST_STEP_S + len(steps) * STEP_INTERVAL_S,
        "device_count": device_count,
        "feeder_count": 100,
        "fleet": {"region_fractions": {"north": 1}, "load_model": "statistical", "device_types": {"thermostat": thermostat}},
        "telemetry": {"history_h": 0},
        "network": {"device_links": [{"fraction": 1, "loss": LOSS, "duplication": 0.02, "delay_ms": {"median": 40, "p99": 400}}]},
        "timeline": [step | {"at_s": FIRST_STEP_S + index * STEP_INTERVAL_S} for index, step in enumerate(steps)],
    }


def request_path(data_directory: Path, host: str, port: int, path: str) -> tuple[int, str]:
    context = ssl.create_default_context(cafile=data_directory / "secrets/ca.pem")
    connection = http.client.HTTPSConnection(host, port, context=context, timeout=30)
    token = (data_directory / "secrets/admin.token").read_text().strip()
    try:
        connection.request("GET", path, headers={"Authorization": "Bearer " + token})
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def read_counters(data_directory: Path, links: list[Link]) -> Counter:
    counters = Counter(link_drops=sum(link.count_drops() for link in links))
    for link in links:
        _, text = request_path(data_directory, link.host, BASE_PORT, "/metrics")
        for name, value in re.findall(r"^gridshed_gateway_(\w+)_total\S* (\S+)$", text, re.MULTILINE):
            counters[name] += float(value)
    return counters


def start_cluster(stack: ExitStack, gridshed: str, output_directory: Path, links: list[Link]) -> None:
    data_directory = output_directory / "cluster"
    run_shell(
        f"{gridshed} cluster init --data-dir {data_directory} --scenario {output_directory / 'scenario.yaml'} --time-zone UTC"
        f" --hosts center={CENTER_HOST} --hosts north={','.join(link.host for link in links)}"
    )
    prefixes = {"center-1": []} | {f"north-{index + 1}": link.in_node.split() for index, link in enumerate(links)}
    environment = os.environ | {"GRIDSHED_JAVA_OPTIONS": os.environ.get("GRIDSHED_SERVER_JAVA_OPTIONS", "")}
    for node_id, prefix in prefixes.items():
        command = [*prefix, gridshed, "server", "--supervised", "--config", data_directory / "cluster.yaml", "--node", node_id]
        log_file = stack.enter_context(open(output_directory / f"{node_id}.log", "w"))
        stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log_file, stderr=log_file, env=environment))
    deadline_s = time.monotonic() + 120
    while subprocess.run([gridshed, "cluster", "status", "--data-dir", data_directory], capture_output=True).returncode != 0:
        if time.monotonic() > deadline_s:
            sys.exit(f"The cluster is not ready after 120 s; see the logs in {output_directory}")


def run_steps(options: argparse.Namespace, links: list[Link], runner: subprocess.Popen) -> list[Counter]:
    """Returns the change of the counters in each step."""
    run_file = options.output_directory / "run/run.jsonl"
    while not (run_file.exists() and run_file.read_text().endswith("\n")):
        if runner.poll() is not None:
            sys.exit(f"The scenario failed with exit_status={runner.returncode}")
        time.sleep(0.1)
    start_s = json.loads(run_file.read_text())["start_us"] / 1e6 + FIRST_STEP_S
    changes = []
    for index in range(4):
        step_s = start_s + index * STEP_INTERVAL_S
        time.sleep(max(0, step_s - 2 - time.time()))
        before = read_counters(options.output_directory / "cluster", links)
        if index >= 2:
            time.sleep(max(0, step_s + HALVING_DELAY_S - time.time()))
            for link in links:
                link.set_rate(options.packets_per_s // 2)
        time.sleep(max(0, step_s + STEP_INTERVAL_S - 4 - time.time()))
        for link in links:
            link.set_rate(options.packets_per_s)
        changes.append(read_counters(options.output_directory / "cluster", links) - before)
    return changes


def print_step(step: dict, counters: Counter, echo_per_s: float, is_halved: bool) -> None:
    first_s, end_s, count = step["worst_region_first_applied_s"], float(step["reach_p95_s"]), step["selected_count"]
    halved_s = max(0, end_s - max(first_s, HALVING_DELAY_S)) if is_halved else 0
    utilization = 0.95 * count / (1 - LOSS) ** 2 / (NODE_COUNT * echo_per_s * (end_s - first_s - halved_s / 2))
    push_count = sum(counters["pushes_" + kind] for kind in ("first", "retransmitted", "standby"))
    print(
        f"{step['action']} is_halved={is_halved} commands={count} first_s={first_s:.2f} p95_s={end_s:.2f}"
        f" p99_s={float(step['reach_p99_s']):.2f} utilization={utilization:.2f} pushes_per_command={push_count / count:.2f}"
        f" standby_share={counters['pushes_standby'] / count:.2f} link_drops={counters['link_drops']}"
        f" barriers_late={counters['barriers_late']:.0f}"
    )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--gridshed", default="./gridshed", help="the launcher to measure")
    parser.add_argument("--device-count", type=int, default=450_000, help="three quarters of them are commanded")
    parser.add_argument("--packets-per-s", type=int, default=50_000)
    parser.add_argument("--queue-length", type=int, default=1000, help="in datagrams of 100 bytes")
    parser.add_argument("--bottleneck", choices=("node", "router"), default="router", help="where outbound packets queue")
    parser.add_argument("--both-directions", action="store_true", help="requests then take a part of the rate")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if "GRIDSHED_OWN_NAMESPACE" not in os.environ:
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"GRIDSHED_OWN_NAMESPACE": "1"})
    run_shell(f"ip link set lo up && ip addr add {CENTER_HOST}/32 dev lo && sysctl -qw net.ipv4.ip_forward=1")
    output_directory = options.output_directory
    output_directory.mkdir(parents=True)
    (output_directory / "scenario.yaml").write_text(json.dumps(create_scenario(options.device_count)))
    with ExitStack() as stack:
        links = [Link(stack, number + 1, options) for number in range(NODE_COUNT)]
        links[0].set_rate(options.packets_per_s)
        echo_per_s = measure_echo_rate(links[0])
        print(f"echo_round_trips_per_s={echo_per_s:.0f}", flush=True)
        for link in links:
            link.set_rate(options.packets_per_s)
        start_cluster(stack, options.gridshed, output_directory, links)
        command = [options.gridshed, "scenario", "run", output_directory / "scenario.yaml"]
        command += ["--data-dir", output_directory / "cluster", "--output", output_directory / "run"]
        log_file = stack.enter_context(open(output_directory / "run.log", "w"))
        runner = stack.enter_context(subprocess.Popen(command, stdout=log_file, stderr=log_file))
        stack.callback(runner.terminate)
        changes = run_steps(options, links, runner)
        runner.wait()
    report = json.loads((output_directory / "run/report.json").read_text())
    for index, (step, counters) in enumerate(zip(report["steps"], changes)):
        print_step(step, counters, echo_per_s, is_halved=index >= 2)
    print(f"violation_count={report['violation_count']}")
    sys.exit(runner.returncode)


if __name__ == "__main__":
    main()
