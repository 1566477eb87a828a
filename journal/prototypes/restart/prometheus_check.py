"""Usage: prometheus_check.py PROMETHEUS DISTRIBUTION DATA_DIRECTORY PORT DURATION_S

Lets a real Prometheus scrape a running local cluster with the distribution's rules. It then prints how many series each
query of the dashboard returned, the health of the rules, and the alerts that fired.
"""

import json
import re
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from pathlib import Path

prometheus, distribution, directory = sys.argv[1], Path(sys.argv[2]).resolve(), Path(sys.argv[3]).resolve()
port, duration_s = map(int, sys.argv[4:6])
node_ports = re.findall(r"(?m)^  base_port: (\d+)", (directory / "cluster.yaml").read_text())
job = {
    **{"job_name": "gridshed", "scrape_interval": "15s", "scheme": "https"},
    "authorization": {"credentials_file": str(directory / "secrets/admin.token")},
    "tls_config": {"ca_file": str(directory / "secrets/ca.pem")},
    "static_configs": [{"targets": [f"127.0.0.1:{node_port}" for node_port in node_ports]}],
}
config = {"global": {"evaluation_interval": "15s"}, "rule_files": [str(distribution / "prometheus/alerts.yaml")], "scrape_configs": [job]}
(directory / "prometheus.yaml").write_text(json.dumps(config))


def call_api(path, **parameters):
    url = f"http://127.0.0.1:{port}/api/v1/{path}?{urllib.parse.urlencode(parameters)}"
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url))["data"]


def query_range(expression):
    return call_api("query_range", query=expression, start=time.time() - duration_s, end=time.time(), step=15)["result"]


options = [f"--config.file={directory}/prometheus.yaml", f"--storage.tsdb.path={directory}/tsdb", f"--web.listen-address=127.0.0.1:{port}"]
server = subprocess.Popen([prometheus, *options, "--log.level=warn"])
try:
    time.sleep(duration_s)
    for panel in json.loads((distribution / "grafana/dashboard.json").read_text())["panels"]:
        for target in panel.get("targets", []):
            series = query_range(target["expr"].replace("$cell", ".*").replace("$__rate_interval", "1m"))
            values = [float(value) for item in series for _, value in item["values"] if value != "NaN"]
            labels = re.findall(r"{{(\w+)}}", target["legendFormat"])
            has_labels = all(label in item["metric"] for item in series for label in labels)
            print(f"{panel['title']} {target['refId']}: series={len(series)} {has_labels=} max={max(values, default=None)}")
    rules = call_api("rules")["groups"][0]["rules"]
    print("rules:", len(rules), "unhealthy:", [rule["name"] for rule in rules if rule["health"] != "ok"])
    print("fired:", sorted({item["metric"]["alertname"] for item in query_range('ALERTS{alertstate="firing"}')}))
finally:
    server.terminate()
