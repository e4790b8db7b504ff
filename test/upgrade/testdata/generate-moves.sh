#!/usr/bin/env bash
# Usage: generate-moves.sh CHAINLOG_BINARY OUTPUT.zip
# Writes, with a released binary, a country with unfinished moves from nl-1 to nl-4. Needs jq and Python.
set -euo pipefail
binary=$(realpath "$1") output=$(realpath "$2") directory=$(mktemp -d)
cd "$directory"
export CHAINLOG_CONFIG=cluster/config.json

chainlog() { "$binary" --json "$@"; }
append_events() { # SHARD PAYLOAD_BYTES
  jq -nc "range(20) | {key: tostring, type: \"loaded\", payload: (\"x\" * $2)}" | chainlog append "$1" >>receipts.jsonl
}
wait_for_log() { until grep -qF "$1" cluster/nl/nl-2/*.log; do :; done; }
interrupt_move() { # SHARD
  "$binary" shard move "$1" --from nl-1 --to nl-4 &
  wait_for_log "shard=$1 voters=\"[1 2 3]\" learners=[4]"
  kill -KILL $!
}

"$binary" dev --directory cluster --shards nl/ams,nl/rtm,nl/vli --base-port 9660 >dev.log &
dev_pid=$!
until grep -q ready dev.log; do sleep 0.1; done
chainlog node add nl nl-4 --address 127.0.0.1:9668 --monitoring-address 127.0.0.1:9669 --failure-domain d
jq -s '.[0] + {marker_directory: (.[1].marker_directory + "/nl-4")}' cluster/{nl/nl-4/node,cluster}.json >settings
mv settings cluster/nl/nl-4/node.json
"$binary" serve --config cluster/nl/nl-4/node.json &>cluster/nl/nl-4/node.log &
new_pid=$!
trap 'kill "$dev_pid" "$new_pid"' ERR TERM
for shard in nl/ams nl/rtm nl/vli; do
  append_events $shard 10
done
append_events nl/vli 250000
chainlog status --wait

for shard in nl/ams nl/rtm nl/_registry; do
  interrupt_move $shard
  wait_for_log "shard=$shard voters=\"[2 3 4]\""
done
interrupt_move nl/vli
kill -KILL "$new_pid"
sleep 2
[ "$(grep -cF 'shard=nl/vli voters="[1 2 3 4]"' cluster/nl/nl-2/*.log)" = 0 ]
[ "$(chainlog status | grep -c move_in_progress)" = 4 ]

# The move of nl/ams stays open. nl-4 has voted in every shard but nl/vli.
for shard in nl/rtm nl/vli nl/_registry; do
  chainlog shard move $shard --cancel
done
sleep 2
append_events nl/rtm 10

# shellcheck disable=SC2046
kill -KILL $(jq '.[].pid' cluster/{nodes,views}.json) "$dev_pid"
rm -r "$(jq -r .marker_directory cluster/cluster.json)" dev.log cluster/{nodes,views}.json cluster/nl/*/*.log
jq '.views = [] | .nodes += [{name: "nl-4", country: "nl", address: "127.0.0.1:9668", monitoring_address: "127.0.0.1:9669"}]
  | del(.nodes[] | .data_directory, .marker_directory, .log_file, .command)' cluster/cluster.json >layout
mv layout cluster/cluster.json
rm -f "$output"
python3 -m zipfile -c "$output" ./*
rm -r "$directory"
