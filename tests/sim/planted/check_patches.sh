#!/bin/bash
# Fails if a planted bug no longer applies to the tree, since run.sh could then not plant it.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
stale=0
for bug in "$here"/*.patch; do
  patch --dry-run --force --silent -p1 -d "$here/../../.." <"$bug" >/dev/null && continue
  echo "$bug no longer applies. Make the same mistake in the present code, and save that diff."
  stale=1
done
exit $stale
