#!/usr/bin/env bash
# Usage: [BASE_PORT=N] upgrade_restores.sh NEW_LAUNCHER PREVIOUS_LAUNCHER
# Checks the ways back from an upgrade: the previous release restores the archive and the backup that this one has written at version 6,
# also after a finalization. Needs jq. Takes about 4 minutes, and exits with 1 at the first failed check.
set -euo pipefail
new=$(realpath "$1")
previous=$(realpath "$2")
directory=$(mktemp -d)
cd "$directory"
export GRIDSHED_DATA_DIR=$directory/cluster
export GRIDSHED_JAVA_OPTIONS='-Xmx512m -XX:TieredStopAtLevel=1'
export GRIDSHED_SERVER_JAVA_OPTIONS=$GRIDSHED_JAVA_OPTIONS
trap '"$new" cluster down' EXIT

report_failure() {
  echo "FAILED: $1. The files are in $directory" >&2
  exit 1
}

# Usage: wait_until DESCRIPTION COMMAND...
wait_until() {
  local deadline=$((SECONDS + 120))
  until "${@:2}" >/dev/null; do
    ((SECONDS < deadline)) || report_failure "$1"
    sleep 1
  done
  echo "HELD: $1"
}

# Usage: has_exemptions LAUNCHER DEVICE_ID COUNT
has_exemptions() { "$1" device show "$2" --json | jq -e "(.live.exemptions | length) == $3"; }

# Usage: has_version VERSION
has_version() { "$new" cluster upgrade status --json | jq -e "all(.sites[]; .cluster_version == $1)"; }

# Usage: restore_sites LAUNCHER RESTORE_ARGUMENT...
restore_sites() {
  "$new" cluster down
  rm -r cluster/nodes
  "$@"
  "$1" cluster up
  wait_until "north is rebuilt after: ${*:2}" "$1" region rebuild north --old-nodes-retired --exemptions-reconciled --scheduled-events keep
}

start_new_release() {
  "$new" cluster down
  "$new" cluster up
}

"$previous" cluster up --regions north --center-nodes 1 --nodes-per-region 1 --base-port "${BASE_PORT:-0}"
printf 'device_id,region,device_type,rated_kw\n' >devices.csv
printf 'd%s,north,water_heater,4\n' 1 2 3 >>devices.csv
wait_until "the previous release imports" "$previous" device import devices.csv

start_new_release
"$new" device exempt d1 --reason 'at version 6'
"$new" backup create backup
wait_until "the archive is current" "$new" archive status --verify
restore_sites "$previous" archive restore --site center,north
wait_until "the previous release restores this one's archive" has_exemptions "$previous" d1 1

start_new_release
wait_until "the upgrade is finalized" "$new" cluster upgrade finalize
"$new" device exempt d2 --reason 'at version 7'
"$new" cluster down
if "$previous" cluster up 2>refusal.log; then
  report_failure "the previous release refuses a finalized log"
fi
wait_until "its refusal names the newer release" grep -rq 'Install the newer release' cluster/logs
"$new" cluster up

restore_sites "$new" archive restore --site center,north
wait_until "an archive keeps version 7" has_version 7
wait_until "and the later exemption" has_exemptions "$new" d2 1

restore_sites "$new" backup restore backup --ignore-archive
wait_until "a return to the backup returns to version 6" has_version 6
wait_until "the upgrade is finalized again" "$new" cluster upgrade finalize

restore_sites "$previous" backup restore backup --ignore-archive
wait_until "the previous release restores this one's backup" has_exemptions "$previous" d1 1
wait_until "without the later exemption" has_exemptions "$previous" d2 0

"$new" cluster down
trap - EXIT
rm -r "$directory"
echo "All checks held in $SECONDS s"
