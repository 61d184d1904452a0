#!/bin/bash
# Proves that the checks can fail. Plants each bug of this folder in a scratch copy of the tree, and
# says what caught it. Usage: run.sh [BUG.patch ...]; JOBS limits the cores that it uses.
# With QUICK=1, the directed tests run only for a bug that no seed has caught.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
jobs=${JOBS:-$(nproc)}
[[ $# -gt 0 ]] || set -- "$here"/*.patch
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
(cd "$here/../../.." && git ls-files -z | xargs -0 cp --parents -t "$scratch")
cmake -S "$scratch" -B "$scratch/build" -G Ninja >/dev/null
bin=$scratch/build/tests/bin

# One process for each test, since a bug may trip an assertion.
failing_directed_tests() {
  "$bin/sim_directed_test" --gtest_list_tests |
    awk '/^[A-Z][A-Za-z]*\.$/ {suite = $1} /^  / {print suite $1}' |
    xargs -P "$jobs" -I{} sh -c '"$0" --gtest_filter={} >/dev/null 2>&1 || echo {}' \
      "$bin/sim_directed_test" 2>/dev/null | sort
}

build() {
  ninja -C "$scratch/build" -j "$jobs" "$@" >"$scratch/log" || { cat "$scratch/log"; exit 1; }
}

missed=0
for bug in "$@"; do
  echo "$(basename "$bug" .patch): $(head -1 "$bug")"
  patch -s -p1 -d "$scratch" <"$bug"
  if [[ $(basename "$bug") == launcher-* ]]; then
    build simulate_launchers
    seeds=$("$bin/simulate_launchers" --seeds 2000 --max-failures 1 | grep '^seed ' || true)
    directed=
    [[ -n $seeds ]] || { build sim_search_test; "$bin/sim_search_test" >/dev/null || directed=caught; }
    echo "  seeds:    ${seeds:-not caught}${directed:+, but a directed test fails}"
  else
    [[ $(basename "$bug") == page-* ]] && search=simulate_pages || search=simulate
    [[ $(basename "$bug") == checkpoint-* ]] && options=--checkpoints || options=
    build $search
    seeds=$("$bin/$search" $options --seeds 2000 --processes "$jobs" --max-failures 1 --quiet \
      2>/dev/null | grep '^seed ' | sort -k2 -n | sed -n '1s/ \[[^[]*$//p' || true)
    directed="not run"
    [[ -n $seeds && -n ${QUICK:-} ]] || { build sim_directed_test; directed=$(failing_directed_tests); }
    echo "  seeds:    ${seeds:-not caught}"
    echo "  directed: $(echo "${directed:-not caught}" | xargs)"
  fi
  [[ -n $seeds$directed ]] || missed=1
  patch -s -R -p1 -d "$scratch" <"$bug"
done
exit $missed
