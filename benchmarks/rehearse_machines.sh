#!/usr/bin/env bash
# Runs `gridshed bench machines` on this Linux machine, with a network namespace for each machine. See README.md.
#
# Usage: rehearse_machines.sh LAUNCHER DIR SERVER_COUNT FLEET_COUNT SCENARIO [OPTION...]
# Each machine's files are in DIR/ADDRESS, and the first of the fleet prints its output.
set -euo pipefail
if (($# < 5)); then
  sed -n 's/^# \(Usage.*\)/\1/p' "$0" >&2
  exit 2
fi
if [[ -z ${GRIDSHED_REHEARSAL_NAMESPACE:-} ]]; then
  # Every process of the rehearsal ends with the first one of its PID namespace.
  GRIDSHED_REHEARSAL_NAMESPACE=1 exec unshare --map-root-user --net --mount-proc --pid --kill-child bash "$0" "$@"
fi
launcher=$1 directory=$2 server_count=$3 fleet_count=$4
shift 4
PATH=$PATH:/usr/sbin

mapfile -t servers < <(seq --format '192.0.2.%.0f' 1 "$server_count")
mapfile -t fleet < <(seq --format '192.0.2.%.0f' $((server_count + 1)) $((server_count + fleet_count)))
mount -t tmpfs tmpfs /run
ip link add switch up type bridge

process_ids=()
for host in "${fleet[@]}" "${servers[@]}"; do
  ip netns add "$host"
  ip link add "port${host##*.}" up master switch type veth peer name eth0 netns "$host"
  ip -netns "$host" address add "$host/24" dev eth0
  ip -netns "$host" link set eth0 up
  ip -netns "$host" link set lo up
  mkdir -p "$directory/$host"
  log_file=$directory/$host/machine.log
  [[ $host != "${fleet[0]}" ]] || log_file=/dev/stdout
  ip netns exec "$host" "$launcher" bench machines "$@" --host "$host" --servers "${servers[@]}" --fleet "${fleet[@]}" \
    --data-dir "$directory/$host/data" --output "$directory/$host/output" >>"$log_file" 2>&1 &
  process_ids+=($!)
done

exit_status=0
for process_id in "${process_ids[@]}"; do
  wait "$process_id" || exit_status=$?
done
exit "$exit_status"
