#!/usr/bin/env bash
# Usage: generate.sh CHAINLOG_BINARY OUTPUT.zip BASE_PORT
# Writes one of every stored file with a released binary. Needs jq and Python. The keys protect nothing.
set -euo pipefail
binary=$(realpath "$1") output=$(realpath "$2") base_port=$3 directory=$(mktemp -d)
cd "$directory"
export CHAINLOG_CONFIG=cluster/config.json

chainlog() { "$binary" --json "$@"; }
print_events() { # KEY_PREFIX COUNT
  for index in $(seq "$2"); do
    echo "{\"key\":\"$1-$index\",\"type\":\"loaded\",\"payload\":{\"holder\":\"Maas\",\"note\":\"$1-payload-$index\"}}"
  done
}
append_events() { print_events "$@" | chainlog append nl/rtm >>receipts.jsonl; }
start_cluster() {
  "$binary" dev --directory cluster --shards nl/rtm --base-port "$base_port" >dev.log &
  dev_pid=$!
  until grep -q ready dev.log; do sleep 0.1; done
}

start_cluster
append_events kept 300
append_events COMPACTED 1
chainlog erase nl/rtm --key COMPACTED-1
chainlog compact nl/rtm
chainlog checkpoint nl/rtm
chainlog snapshots nl/rtm --wait
print_events uploaded 3 | chainlog append nl/rtm --outbox-directory outbox >>receipts.jsonl

# The views fill their caches when they start from the snapshot.
kill "$dev_pid" && wait "$dev_pid"
start_cluster
chainlog prove nl/rtm "$(sed -n 1p receipts.jsonl | jq .position)" --output kept.proof
chainlog prove nl/rtm "$(sed -n 301p receipts.jsonl | jq .position)" --output erased.proof
chainlog export nl/rtm export --save-head saved.head
chainlog backup 'nl/*' backup >backup.jsonl
chainlog snapshots nl/rtm >snapshots.jsonl

# The kill follows a tombstone that is not compacted, and entries that no segment has synced.
append_events UNCOMPACTED 1
chainlog erase nl/rtm --key UNCOMPACTED-1
pids=$(jq '.[].pid' cluster/nodes.json cluster/views.json)
append_events unsynced 50
# shellcheck disable=SC2086
kill -KILL $pids "$dev_pid"
print_events queued 5 | chainlog append nl/rtm --outbox-directory outbox --timeout 1s || [ $? = 4 ]

rm -r "$(jq -r .marker_directory cluster/cluster.json)" dev.log cluster/{nodes,views}.json cluster/nl/*/*.log
jq 'del(.nodes[], .views[] | .data_directory, .marker_directory, .log_file, .command)' cluster/cluster.json >layout
mv layout cluster/cluster.json
rm -f "$output"
python3 -m zipfile -c "$output" ./*
rm -r "$directory"
