# shellcheck shell=bash
# Runs shell functions as parallel steps. Each has its own process group, and a log file in
# $log_directory, which the caller sets. The first failing command fails its step.

declare -A step_pids=()
step_names=()

# Usage: start_step FUNCTION [PREREQUISITE...]
# Runs FUNCTION in the background once each PREREQUISITE, an earlier step, has passed.
start_step() {
    # Job control also keeps bash from ignoring SIGINT in the step, which tests send to their children.
    set -m
    execute_step "$@" </dev/null &
    set +m
    step_pids[$1]=$!
    step_names+=("$1")
}

# Like `start_step`, but no other step runs at the same time.
run_exclusive_step() {
    wait_for_steps
    start_step "$@"
    wait_for_steps
}

wait_for_steps() {
    local name
    for name in "${!step_pids[@]}"; do
        wait "${step_pids[$name]}" || true
        unset "step_pids[$name]"
    done
}

stop_steps() {
    local pid
    for pid in "${step_pids[@]}"; do
        kill -- "-$pid" 2>/dev/null || true
    done
}

execute_step() {
    local name=$1 prerequisite
    step_result=FAILED
    # shellcheck disable=SC2064 # The trap runs after the local variables are gone.
    trap "record_result $name" EXIT
    for prerequisite in "${@:2}"; do
        until [[ -s ${log_directory:?}/$prerequisite.result ]]; do sleep 0.5; done
        [[ $(get_result "$prerequisite") == passed ]] || { step_result=blocked && exit 1; }
    done
    step_interval="from $SECONDS s "
    # As part of a condition, the subshell would ignore `set -e`.
    ("$name") &>"$log_directory/$name.log"
    step_result=passed
}

record_result() {
    printf '%-7s %-28s %sto %d s, load average %s\n' \
        "$step_result" "$1" "${step_interval-}" "$SECONDS" "$(cut -d ' ' -f 1 /proc/loadavg)"
    echo "$step_result" >"$log_directory/$1.result"
}

get_result() { cat "$log_directory/$1.result" 2>/dev/null || echo FAILED; }

# Lets the calling step use only the processor time that other steps leave.
lower_priority() { renice --priority 19 "$BASHPID" >/dev/null; }

# Adds a line to the final report.
add_note() { echo "$*" >>"$log_directory/notes"; }

# Prints the end of each failed step's log, and the notes. Fails unless every step has passed.
report_steps() {
    local name failed_names=() passed_count=0
    wait_for_steps
    for name in "${step_names[@]}"; do
        case $(get_result "$name") in
        passed) passed_count=$((passed_count + 1)) ;;
        FAILED) failed_names+=("$name") ;;
        esac
    done
    for name in "${failed_names[@]}"; do
        printf '\n== FAILED %s\n' "$name"
        tail -n 300 "$log_directory/$name.log" || true
    done
    printf '\n== %d of %d steps passed in %d s; the logs are in %s\n' \
        "$passed_count" "${#step_names[@]}" "$SECONDS" "$log_directory"
    cat "$log_directory/notes" 2>/dev/null || true
    for name in "${failed_names[@]}"; do
        echo "FAILED $name"
    done
    ((passed_count == ${#step_names[@]}))
}
