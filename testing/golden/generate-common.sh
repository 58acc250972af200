#!/usr/bin/env bash
# Sourced by the generators. Enters a temporary directory, and creates the keys of six members.
# shellcheck disable=SC2034
set -euo pipefail
pelham=$(realpath "$1")
archive=$(realpath -m "$2")
base_port=${3:-9400}
inputs=$(realpath "$(dirname "${BASH_SOURCE[0]}")/inputs")
work_directory=$(mktemp -d)
declare -A pids
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true; rm -rf "$work_directory"' EXIT
cd "$work_directory"

# The ledger's time must be in the past on every machine that runs the tests.
LD_PRELOAD=$(find /usr/lib /usr/local/lib -name libfaketimeMT.so.1 -print -quit)
export LD_PRELOAD FAKETIME=-730d FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1

start_validator() {
    "$pelham" validator run --config "members/$1/validator.toml" 2>/dev/null &
    pids[$1]=$!
}
stop_process() { kill "-$2" "${pids[$1]}" && { wait "${pids[$1]}" || true; } && unset "pids[$1]"; }
wait_for_status() {
    until curl -s --noproxy '*' "127.0.0.1:$((base_port + 3 * $1 + 2))/status" | grep "$2" >/dev/null; do
        sleep 0.05
    done
}
# Arguments: the debtor, the creditor, the amount, the ID, and further options.
send_transfer() {
    seq -f "$4 line %g" 100 >"payloads/$4"
    "$pelham" transfer --config "members/$1/client.toml" --to "$2" --amount "$3" --currency EUR \
        --id "$4" --payload "payloads/$4" --receipt "receipts/$4.json" "${@:5}"
}
advance_ceremony() {
    for index in {0..5}; do
        "$pelham" ceremony run --directory "members/$index" --exchange exchange \
            --plan-hash "$(cat plan-hash)" || (($? == 3))
    done
}

start_validators() {
    for index in "$@"; do
        sed -i "s/:7402/:$((base_port + 3 * index + 2))/" "members/$index/validator.toml"
        start_validator "$index"
    done
    for index in "$@"; do wait_for_status "$index" '"is_ready":true'; done
}

for index in {0..5}; do
    port=$((base_port + 3 * index))
    "$pelham" ceremony keygen --directory "members/$index" --name "Bank $index" \
        --bic "GLD$(tr 0-5 A-F <<<"$index")ZZ00" --clearing-id "00000010$index" \
        --mesh-address "127.0.0.1:$port" --service-address "127.0.0.1:$((port + 1))"
done
