#!/usr/bin/env bash
# Sourced by the generators since 0.2.0, which define resolve_options, submit_debtor_files and
# pay_revoked_member.
# Runs a network into its second epoch, and archives the files.
# shellcheck disable=SC2154
# shellcheck source=testing/golden/generate-common.sh
source "$(dirname "${BASH_SOURCE[0]}")/generate-common.sh"

# Arguments: the ID, and the operator's command. A second operator approves it.
run_operation() {
    "$pelham" "${@:2}" --config operator/client.toml --id "$1" --proposal "proposals/$1.json"
    "$pelham" approve "proposals/$1.json" --config operator-2/client.toml </dev/null
}
# Arguments: the member, and the names of its input files.
submit_files() {
    for name in "${@:2}"; do "$pelham" submit --config "members/$1/client.toml" "inputs/$name"; done
}
stop_validators() { for index in {0..5}; do stop_process "$index" TERM; done; }

operators=(operator operator-2 operator-3)
for name in "${operators[@]}"; do "$pelham" ceremony operator-keygen --directory "$name"; done
"$pelham" ceremony plan --exchange exchange --name "Golden Network" --currency EUR:2 --round-trip-ms 1 \
    --operator operator/operator.json --operator operator-2/operator.json \
    --operator operator-3/operator.json members/*/member.json |
    grep -oE '[0-9a-f]{64}' | head -1 >plan-hash

# A copy of the ceremony goes on without member 5.
mkdir unfinished-ceremony payloads receipts proposals archive restart
cp -a members exchange unfinished-ceremony
"$pelham" ceremony skip --exchange unfinished-ceremony/exchange --plan-hash "$(cat plan-hash)" \
    --step commitment --without 5
for index in {0..4}; do
    "$pelham" ceremony run --directory "unfinished-ceremony/members/$index" --without 5 \
        --exchange unfinished-ceremony/exchange --plan-hash "$(cat plan-hash)" || (($? == 3))
done

for _ in {1..5}; do advance_ceremony; done
"$pelham" member keygen --directory new-member --name "Bank 6" --bic GLDGZZ00
for name in "${operators[@]}" new-member .; do cp members/0/genesis.json "$name"; done
cp -R "$inputs" inputs
for index in {0..5}; do
    printf 'archive_url = "file://%s/archive"\nmax_hot_bytes = 1\n' "$PWD" >>"members/$index/validator.toml"
done
start_validators {0..5}

for index in 0 1; do run_operation "funding-$index" fund --member "$index" --amount 10000 --currency EUR; done
send_transfer 0 1 100 first
send_transfer 2 1 100 rejected || (($? == 1))
submit_debtor_files
submit_files 1 pacs004.xml
# Since 0.7.0, only the first return of a payment may lack a RtrId.
submit_files 1 pacs004-without-id.xml || (($? == 1))
"$pelham" resolve resolved "${resolve_options[@]}" --config members/0/client.toml \
    --receipt receipts/resolved.json || (($? == 1))

"$pelham" key rotate --config members/1/client.toml
run_operation add-member member add --member new-member/account.json
run_operation add-currency currency add USD
run_operation rename member rename --member 3 --name "Renamed Bank" --bic GLDRZZ00
run_operation limit member limit --member 3 --transfers-per-second 5000
run_operation suspend member suspend --member 6 --debits
run_operation supervisor supervisor set --member 5
run_operation timing timing set --round-trip-ms 2
send_transfer 1 2 20 supervised

stop_validators
for _ in 1 2 3; do
    for index in {0..5}; do
        "$pelham" validator restart-network --config "members/$index/validator.toml" \
            --directory restart --incident golden || (($? == 3))
    done
done
start_validators {0..5}

# The second epoch has new keys for validator 2.
"$pelham" validator rotate-keys --config members/2/validator.toml --card members/2/validator.json
run_operation plan committee change --replace members/2/validator.json
run_operation activation committee activate
for index in {0..5}; do wait_for_status "$index" '"epoch":1,.*"is_ready":true'; done

# Rejected transfers raise the height until two kinds of history file have archived segments.
until (($(find archive -name 'store.history.*.part0000' -printf '%f\n' | cut -d. -f3 | sort -u | wc -l) >= 2)); do
    "$pelham" transfer --config members/5/client.toml --to 0 --amount 1 --currency USD &>/dev/null || (($? == 1))
done

# Validator 3 loads a snapshot, backfills its history, and imports its chunks from the archive.
stop_process 3 KILL
rm -r members/3/data
start_validators 3
test -e members/3/data/store.history.backfill.records.format
"$pelham" audit --config members/0/validator.toml --state-file audit.state

# This resharing is never activated, so each key file keeps a pending share.
run_operation unused-plan committee change
"$pelham" committee activate --config operator/client.toml --proposal proposals/unapproved.json

# Each validator writes a checkpoint. The entries below are in the logs only.
stop_validators
start_validators {0..5}
send_transfer 1 3 3 after-checkpoint
run_operation revoke member revoke-key --member 6
pay_revoked_member
"$pelham" balance --all --json --config members/0/client.toml >balances.json

# Without a quorum, the last votes and this transfer's batch stay unfinalized. The connector has
# read the configuration before, so it can sign.
connector_address=127.0.0.1:$((base_port + 18))
"$pelham" connector --config members/0/client.toml --listen "$connector_address" --timeout 2 &
pids[connector]=$!
post_transfer() {
    curl -s --noproxy '*' --retry 20 --retry-connrefused --retry-max-time 1 "$connector_address/v1/transfers" \
        -H "Authorization: Bearer $(cat members/0/connector.token)" -H 'Content-Type: application/json' \
        -d '{"id":"'"$1"'","creditor":"4","amount":"7","currency":"'"$2"'","deadline":"2100-01-01T00:00:00Z"}'
}
until test -s members/0/connector.token; do sleep 0.05; done
post_transfer unfunded USD | grep insufficient_funds
for index in 3 4 5; do stop_process "$index" KILL; done
post_transfer unfinalized EUR | grep unknown
for name in connector 0 1 2; do stop_process "$name" KILL; done

sed -i "s|file://$PWD/|file:///golden/|" members/*/validator.toml
tar --create --sort=name --owner=0 --group=0 --numeric-owner . | xz -9 >"$archive"
