#!/usr/bin/env bash
# Usage: generate-diverged.sh BINARY_OF_c66c6c60ddc0 BINARY_OF_9733fbdfae7e OUTPUT.zip
# Writes a country in which the first release has replayed the level 2 entries in the write-ahead log of nl-1
# into other histories of nl/rtm and of the registry. Needs jq and Python.
set -euo pipefail
earlier=$(realpath "$1") later=$(realpath "$2") output=$(realpath "$3") directory=$(mktemp -d)
cd "$directory"
export CHAINLOG_CONFIG=cluster/config.json

declare -A pids
trap 'kill -KILL "${pids[@]}"' ERR TERM
start_node() { # BINARY NAME
  "$1" serve --config "cluster/nl/$2/node.json" &>>"$2.log" &
  pids[$2]=$!
}
stop_node() { # SIGNAL NAME
  kill "$1" "${pids[$2]}"
  wait "${pids[$2]}" || true
}

"$earlier" dev --directory cluster --shards nl/rtm --base-port 9800 >dev.log &
until grep -q ready dev.log; do sleep 0.1; done
kill $! && wait $!
for name in nl-1 nl-2 nl-3; do start_node "$later" $name; done
"$later" status --wait
"$later" upgrade finalize nl
"$later" network set nl 127.0.0.0/8
jq -nc 'range(10) | {key: "kept-\(.)", type: "loaded"}' | "$later" --json append nl/rtm >receipts.jsonl
sleep 0.2
stop_node -KILL nl-1
start_node "$earlier" nl-1
sleep 3
# The earlier release does not start if a store was synced before the kill. Run this script again then.
kill -0 "${pids[nl-1]}"
stop_node -TERM nl-1
start_node "$later" nl-1
sleep 3
for name in nl-1 nl-2 nl-3; do stop_node -TERM $name; done

rm -r "$(jq -r .marker_directory cluster/cluster.json)" ./*.log cluster/{nodes,views}.json cluster/nl/*/*.log
jq '.views = [] | del(.nodes[] | .data_directory, .marker_directory, .log_file, .command)' cluster/cluster.json >layout
mv layout cluster/cluster.json
rm -f "$output"
python3 -m zipfile -c "$output" ./*
rm -r "$directory"
