"""Injects one random fault at a time into a site, and waits until all its nodes are ready again."""

import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable

from history import get_region
from server_cluster import wait_until
from workload import Workload

FAULT_WEIGHTS = {
    "kill_node": 3,
    "kill_leader": 3,
    "stop_node": 1,
    "pause_node": 2,
    "pause_leader": 3,
    "isolate_node": 3,
    "cut_one_way": 3,
    "cut_pair": 2,
    "cut_site": 3,
    "cut_port": 2,
    "lose_packets": 1,
    "empty_disk": 2,
    "old_disk": 2,
    "full_disk": 4,
    "kill_site": 1,
    "pause_site": 1,
    "transfer_leadership": 1,
    "step_clock": 4,
}


def run_site_faults(workload: Workload, site: str) -> None:
    options, generator = workload.options, random.Random(f"{workload.options.seed}-{site}")
    weights = {
        name: weight
        for name, weight in FAULT_WEIGHTS.items()
        if name not in options.skip
        and (name != "step_clock" or options.step_clocks)
        and (name != "full_disk" or options.fill_disks)
        and (len(workload.cluster.node_ids[site]) >= 3 or name.endswith("_site"))
    }
    while time.time() + 15 < workload.deadline:
        time.sleep(generator.uniform(2, options.fault_interval_s))
        with workload.cluster.site_locks[site]:
            if not inject_fault(workload, site, generator, weights):
                return


def inject_fault(workload: Workload, site: str, generator: random.Random, weights: dict[str, int]) -> bool:
    """Returns whether the site has recovered."""
    cluster, node_ids = workload.cluster, workload.cluster.node_ids[site]
    saved_directories = cluster.saved_directories
    saved_ids = sorted(saved_directories.keys() & node_ids)
    outside_ids = [node_id for node_id in cluster.list_node_ids() if node_id not in node_ids]
    action, duration_s = (
        generator.choices(list(weights), list(weights.values()))[0],
        generator.choice([1, 2, 4, 8, 15, 25]) * workload.options.fault_time_factor,
    )
    duration_s = min(duration_s, max(1, workload.deadline - time.time()))
    leader_id = cluster.find_leader(site, generator.random() < 0.3)
    node_id = leader_id if leader_id and ("leader" in action or generator.random() < 0.5) else generator.choice(node_ids)
    peer_ids = [other_id for other_id in node_ids if other_id != node_id]
    target_ids = node_ids if action.endswith("_site") else [node_id]
    can_affect_peers = len(target_ids) == 1 and "disk" not in action
    if cluster.zones[node_id] and can_affect_peers and generator.random() < 0.8:
        target_ids = [other_id for other_id in node_ids if cluster.zones[other_id] == cluster.zones[node_id]]
        peer_ids = [other_id for other_id in node_ids if other_id not in target_ids]
    elif len(cluster.voter_ids[site]) >= 5 and can_affect_peers and generator.random() < 0.4:
        target_ids = [node_id, peer_ids.pop(generator.randrange(len(peer_ids)))]
    rules, condition = [], generator.choice(["", "ct direction original"])
    if action == "isolate_node":
        other_ids = peer_ids + (outside_ids if generator.random() < 0.5 else [])
        rules = [cluster.create_rule(target_ids, other_ids), cluster.create_rule(other_ids, target_ids)]
    elif action == "cut_one_way":
        source_ids, destination_ids = generator.sample([target_ids, peer_ids], 2)
        rules = [cluster.create_rule(source_ids, destination_ids, condition)]
    elif action == "cut_pair":
        rules = [cluster.create_rule(target_ids, peer_ids[:1]), cluster.create_rule(peer_ids[:1], target_ids)]
    elif action == "cut_site":
        region_ids = cluster.list_operator_nodes(get_region(site))
        inside_ids = node_ids
        if region_ids != node_ids:
            # The cell alone, its whole region, the cell from the center, or the cell from its region.
            other_ids = [other_id for other_id in outside_ids if other_id not in region_ids]
            sibling_ids = [other_id for other_id in outside_ids if other_id in region_ids]
            inside_ids, outside_ids = generator.choice(
                [
                    (node_ids, outside_ids),
                    (region_ids, other_ids),
                    (node_ids, cluster.node_ids["center"]),
                    (node_ids, sibling_ids),
                ]
            )
        rules = [
            cluster.create_rule(inside_ids, outside_ids, condition),
            cluster.create_rule(outside_ids, inside_ids, condition),
        ][: generator.choice([1, 2, 2])]
    elif action == "cut_port":
        condition = f"tcp dport {cluster.ports[node_id] + generator.choice([1, 2, 3])}"
        rules = [cluster.create_rule(target_ids, peer_ids, condition), cluster.create_rule(peer_ids, target_ids, condition)]
    elif action == "lose_packets":
        rules = [cluster.create_rule(node_ids, node_ids + outside_ids, "numgen random mod 100 < 15")]
    fault_time = time.time()
    cluster.record_entry(
        "fault", action=action, site=site, node_ids=target_ids, leader_id=leader_id, duration_s=duration_s, rules=rules
    )
    if rules:
        cluster.set_rules(site, rules)
        time.sleep(duration_s)
        cluster.set_rules(site, [])
    elif action == "step_clock":
        cluster.set_clock_offset(node_ids[0], offset_s := generator.choice([0, 3, -3, 40, -40, 600, 86400]))
        cluster.record_entry("fault", action="clock_offset", site=site, node_ids=node_ids[:1], offset_s=offset_s)
    elif action == "transfer_leadership":
        cluster.send_request("POST", "/v1/logs/leadership-transfers", None, node_id=node_id, operation="transfer_leadership")
    elif action == "full_disk":
        cluster.set_disk_full(node_id, True)
        # The logs preallocate their files, but a snapshot needs new space.
        log_name = "center" if site == "center" else generator.choice(["control", "readings"])
        time.sleep(duration_s / 2)
        cluster.send_request("GET", f"/v1/logs/{log_name}/snapshot", node_id=node_id, timeout_s=10, is_recorded=False)
        time.sleep(duration_s / 2)
        cluster.set_disk_full(node_id, False)
    elif action.startswith("pause"):
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for target_id in target_ids:
                cluster.signal_node(target_id, signal_number)
            time.sleep(duration_s if signal_number == signal.SIGSTOP else 0)
    else:
        if action == "old_disk" and saved_ids and node_id not in saved_ids:
            target_ids = [generator.choice(saved_ids)]
        for target_id in target_ids:
            cluster.kill_node(target_id, signal.SIGTERM if action == "stop_node" else signal.SIGKILL)
        for target_id in target_ids:
            directory = cluster.get_node_directory(target_id)
            if action == "empty_disk" or (action == "old_disk" and target_id in saved_directories):
                cluster.erase_disk(target_id)
                if action == "old_disk":
                    shutil.move(saved_directories.pop(target_id), directory)
                cluster.record_entry("fault", action="disk_replaced", site=site, node_ids=[target_id])
            elif target_id not in saved_directories:
                saved_directories[target_id] = cluster.work_directory / f"old-{target_id}"
                subprocess.run(["cp", "-a", directory, saved_directories[target_id]], check=True)
        time.sleep(min(duration_s, 8))
        for target_id in target_ids:
            cluster.start_node(target_id)
    heal_time = cluster.record_entry("healed", site=site, action=action)["time"]
    if not wait_until(
        lambda: restart_crashed_nodes(workload, node_ids, node_id if action == "full_disk" else None)
        and all(map(cluster.is_node_ready, node_ids)),
        120,
        0.5,
    ):
        cluster.record_entry("crash", site=site, exit_status=f"not ready within 120 s of healing action={action}")
        return False
    if action in ("kill_site", "pause_site"):
        cluster.outages[site].append((fault_time, time.time()))
    cluster.record_entry("ready", site=site, action=action, recovery_s=round(time.time() - heal_time, 1))
    return True


def restart_crashed_nodes(workload: Workload, node_ids: Iterable[str], full_node_id: str | None = None) -> bool:
    for node_id in node_ids:
        if (exit_status := workload.cluster.processes[node_id].poll()) is not None:
            workload.cluster.record_entry(
                "full_disk_exit" if node_id == full_node_id else "crash", node_id=node_id, exit_status=exit_status
            )
            workload.cluster.start_node(node_id)
    return True
