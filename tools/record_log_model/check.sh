#!/usr/bin/env bash
# Checks both models exhaustively, and that they fail without each rule. Needs spin and cc.
set -euo pipefail
shopt -s inherit_errexit
model_directory=$(realpath "$(dirname "$0")")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# Usage: count_violations DEFINITION...
count_violations() {
    spin "$@" -a "$model" >&2
    cc -O2 -w -DSAFETY -DCOLLAPSE -o pan pan.c
    ./pan -E -m10000000 -w27 >report.txt
    if grep -q 'depth too small\|out of memory' report.txt; then
        echo "the search with $* is incomplete" >&2
        exit 2
    fi
    echo "$*: $(grep -o '[0-9.e+]* states, stored' report.txt), $(grep -o 'errors: .*' report.txt)" >&2
    sed -n 's/.*errors: //p' report.txt
}

model=$model_directory/pages_and_claims.pml
for rule in $(grep -o 'WITHOUT_[A-Z_]\+' "$model" | sort -u); do
    [[ $(count_violations "-D$rule") == 1 ]] || { echo "$rule gives no violation" >&2; exit 1; }
done
[[ $(count_violations) == 0 ]]

model=$model_directory/record_log.pml
two_devices=(-DDEVICE_COUNT=2 -DSEQUENCE_COUNT=1)
two_versions=(-DDEVICE_COUNT=1 -DSEQUENCE_COUNT=2)
for rule in $(grep -o 'WITHOUT_[A-Z_]\+' "$model" | sort -u); do
    [[ $(count_violations "${two_versions[@]}" "-D$rule") == 1 ]] ||
        [[ $(count_violations "${two_devices[@]}" "-D$rule") == 1 ]] ||
        { echo "$rule gives no violation" >&2; exit 1; }
done
[[ $(count_violations "${two_versions[@]}") == 0 ]]
[[ $(count_violations "${two_devices[@]}") == 0 ]]
