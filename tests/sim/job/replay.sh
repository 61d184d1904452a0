#!/bin/bash
# A seed must mean the same run in every process, though addresses and hash seeds differ, and
# whatever ran before it. Usage: replay.sh SIMULATE
set -euo pipefail
in_one_process=$("$1" --seeds 200 --processes 1)
in_three=$("$1" --seeds 200 --processes 3)
grep -q sum_of_traces <<<"$in_one_process"
diff <(echo "$in_one_process") <(echo "$in_three")
