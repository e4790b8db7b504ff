#!/usr/bin/env bash
# Usage: generate-registry-move.sh CHAINLOG_BINARY OUTPUT.zip
# Writes, with a released binary, a country whose registry has moved, and a proof, an export and a backup of it. Needs jq and Python.
set -euo pipefail
binary=$(realpath "$1") output=$(realpath "$2") directory=$(mktemp -d)
cd "$directory"
export CHAINLOG_CONFIG=cluster/config.json

chainlog() { "$binary" --json "$@"; }

"$binary" dev --directory cluster --shards nl/rtm --base-port 9700 >dev.log &
dev_pid=$!
until grep -q ready dev.log; do sleep 0.1; done
chainlog node add nl nl-4 --address 127.0.0.1:9708 --monitoring-address 127.0.0.1:9709 --failure-domain d
jq -s '.[0] + {marker_directory: (.[1].marker_directory + "/nl-4")}' cluster/{nl/nl-4/node,cluster}.json >settings
mv settings cluster/nl/nl-4/node.json
"$binary" serve --config cluster/nl/nl-4/node.json &>cluster/nl/nl-4/node.log &
new_pid=$!
trap 'kill "$dev_pid" "$new_pid"' ERR TERM
until chainlog shard move nl/_registry --from nl-3 --to nl-4; do sleep 0.5; done

echo '{"key":"kept","type":"loaded","payload":{}}' | chainlog append nl/rtm >receipts.jsonl
chainlog checkpoint nl/rtm
chainlog prove nl/rtm "$(jq .position receipts.jsonl)" --output kept.proof
chainlog export nl/rtm export
chainlog backup 'nl/*' backup

kill "$dev_pid" "$new_pid"
wait
rm -rf "$(jq -r .marker_directory cluster/cluster.json)" dev.log cluster/{nodes,views}.json cluster/nl/*/*.log
jq '.views = [] | .nodes += [{name: "nl-4", country: "nl", address: "127.0.0.1:9708", monitoring_address: "127.0.0.1:9709"}]
  | del(.nodes[] | .data_directory, .marker_directory, .log_file, .command)' cluster/cluster.json >layout
mv layout cluster/cluster.json
rm -f "$output"
python3 -m zipfile -c "$output" ./*
rm -r "$directory"
