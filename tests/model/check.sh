#!/bin/bash
# Searches a model exhaustively, and then once for each bug that can be planted in it.
# Usage: check.sh MODEL.pml [-DSIZE=N ...]
set -euo pipefail
model=$(realpath "$1")
shift
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# Prints the verifier's report for the model with these definitions.
search() {
  local optimization=$1
  shift
  cd "$(mktemp -d -p "$scratch")"
  spin -a "$@" "$model" >&2
  cc -w "$optimization" -DSAFETY -DNOFAIR -DMEMLIM=8192 -o pan pan.c
  ./pan -m1000000 -w24 -n
}

report=$(search -O2 "$@")
if ! grep -q 'errors: 0' <<<"$report" || grep -qE 'not completed|too small' <<<"$report"; then
  echo "$report"
  exit 1
fi
echo "holds in all $(awk '/states, stored/ {print $1}' <<<"$report") states"

# The sizes are the names that the model goes on to define. Every other one is a bug. A comment
# beside a bug may name the sizes that it needs.
for bug in $(awk '/^#ifn?def/ {print $2}' "$model" | sort -u); do
  grep -q "^#define $bug " "$model" && continue
  read -ra sizes <<<"$(sed -n "s|^#ifdef $bug /\* needs \(.*\) \*/|\1|p" "$model")"
  report=$(search "-O$((${#sizes[@]} > 0))" "$@" "${sizes[@]}" "-D$bug")
  if ! grep -q 'assertion violated' <<<"$report"; then
    echo "$bug was not found"
    exit 1
  fi
  echo "$bug is found"
done
