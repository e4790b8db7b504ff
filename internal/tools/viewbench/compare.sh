#!/usr/bin/env bash
# Runs the views of several builds at the same time, so that all meet the same noise, and prints
# each phase's median CPU time for an event with each round's ratio to the first build.
# Usage: compare.sh DIRECTORY ROUND_COUNT "BINARY view [FLAG...]"...
# The first binary serves the log in DIRECTORY. Each view needs 2 cores and 2 GB.
set -euo pipefail
directory=$1 round_count=$2
shift 2
export CHAINLOG_DISABLE_AVX512=${CHAINLOG_DISABLE_AVX512-1}
coproc SOURCE { GOGC=15 exec "${1%% *}" serve -directory "$directory"; }
trap 'kill $SOURCE_PID' EXIT
read -r -u "${SOURCE[0]}" # The source prints "ready".
for ((round = 1; round <= round_count; round++)); do
  index=0
  for command in "$@"; do
    GOMAXPROCS=${VIEW_PROCESSORS:-2} $command -directory "$directory" -reader $(((index + round) % $#)) \
      -label "$index:$(basename "${command%% *}")" -run "$round" -peers $# &
    index=$((index + 1))
  done | sort -s -b -k2,2 -k1,1
done | awk '
  function get_median(list,    values, count, i, j, value) {
    count = split(list, values)
    for (i = 2; i <= count; i++)
      for (j = i; j > 1 && values[j - 1] + 0 > values[j] + 0; j--) { value = values[j]; values[j] = values[j - 1]; values[j - 1] = value }
    return (values[int((count + 1) / 2)] + values[int(count / 2) + 1]) / 2
  }
  { print; fflush() }
  $3 == "us/event" {
    if ($1 ~ /^0:/) baseline = $4
    if (!(($2, $1) in costs)) order[++line_count] = $2 SUBSEP $1
    costs[$2, $1] = costs[$2, $1] " " $4
    ratios[$2, $1] = ratios[$2, $1] sprintf(" %.2f", $4 / baseline)
  }
  END {
    for (line = 1; line <= line_count; line++) {
      split(order[line], names, SUBSEP)
      printf "%-13s %-14s %5.2f us, ratio %.2f (%s )\n", names[1], names[2], get_median(costs[order[line]]), get_median(ratios[order[line]]), ratios[order[line]]
    }
  }'
