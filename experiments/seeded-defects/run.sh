#!/usr/bin/env bash
# Applies each patch in this directory to a temporary copy of the source, and runs the simulator on
# it. Fails unless the check that the patch names fails in at least one seed. The check `search`
# runs one climb of the searching adversary for every 20 seeds instead. Seeds start at 0, or at the
# patch's `First seed`. A patch that names a `Test` of the simulator's schedules must make that fail.
#
# Usage: run.sh [SEED_COUNT [PATCH...]]
#
# Set DEFECT_BUILD_DIRECTORY to keep the compiled dependencies between runs. It receives defective
# binaries, so it must not be the workspace's target directory.
set -euo pipefail
directory=$(cd "$(dirname "$0")" && pwd)
seed_count=${1:-1000}
patch_files=("${@:2}")
[ ${#patch_files[@]} -gt 0 ] || patch_files=("$directory"/*.patch)

copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
build_directory=${DEFECT_BUILD_DIRECTORY:-$copy/target}
cp -R "$directory"/../../{Cargo.toml,Cargo.lock,crates} "$copy"

# A defect can make a replica loop and allocate for ever, so each seed is a process with limits.
run_seed() {
    local output status=0 arguments=(simulate)
    [ "$2" != search ] || arguments=(search --profile four_sites --count 1 --step-count 60)
    output=$(ulimit -v 4000000 && timeout 120 "$1" "${arguments[@]}" --seed "$3" --thread-count 1) || status=$?
    [ "$status" -le 1 ] || echo "seed=$3: aborted with status=$status"
    grep '^seed=' <<<"$output" | cut -c 1-200 || true
}
export -f run_seed

run_cargo() {
    RUSTFLAGS=-Awarnings CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 \
        cargo "$1" --quiet --release --manifest-path "$copy/Cargo.toml" --target-dir "$build_directory" "${@:2}"
}

missed_count=0
for patch_file in "${patch_files[@]}"; do
    check=$(sed -n 's/^Check: //p' "$patch_file")
    test_name=$(sed -n 's/^Test: //p' "$patch_file")
    patch --quiet --strip=1 --directory="$copy" <"$patch_file"
    if [ -n "$test_name" ]; then
        arguments=(--package vumara-simulator --test schedules)
        run_cargo test "${arguments[@]}" --no-run
        result=found
        ! run_cargo test "${arguments[@]}" -- --exact "$test_name" &>/dev/null || result=missed
        [ "$result" = found ] || missed_count=$((missed_count + 1))
        patch --quiet --strip=1 --directory="$copy" --reverse <"$patch_file"
        echo "$(basename "$patch_file" .patch): test=$test_name result=$result"
        continue
    fi
    run_cargo build --package vumara-harness
    run_count=$seed_count
    [ "$check" != search ] || run_count=$(((seed_count + 19) / 20))
    start_seed=$(sed -n 's/^First seed: //p' "$patch_file")
    seq "${start_seed:-0}" $((start_seed + run_count - 1)) | xargs -P "$(nproc)" -n 1 bash -c 'run_seed "$0" "$1" "$2"' \
        "$build_directory/release/vumara-harness" "$check" >"$copy/output"
    patch --quiet --strip=1 --directory="$copy" --reverse <"$patch_file"

    first_seed=$(sed -n "s/^seed=\([0-9]*\): $check at .*/\1/p" "$copy/output" | sort -n | sed -n 1p)
    [ -n "$first_seed" ] || missed_count=$((missed_count + 1))
    echo "$(basename "$patch_file" .patch): check=$check first_seed=${first_seed:-none}" \
        "$(awk '{ counts[$2]++ } END { for (name in counts) printf "%s=%d ", name, counts[name] }' "$copy/output")"
done
echo "missed_count=$missed_count"
[ "$missed_count" -eq 0 ]
