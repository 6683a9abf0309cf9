# shellcheck shell=bash
# What turn and omop-turn share. They set $halvern to the launcher that is timed.

scratch=$(mktemp -d)
dir=$scratch/cluster
figures=()

on() { "${halvern:?}" "$1" --dir "$dir" "${@:2}"; }

remove_cluster() {
  [ ! -d "$dir" ] || on down >/dev/null
  rm -rf "$dir"
}
trap 'remove_cluster; rm -rf "$scratch"' EXIT

# quietly COMMAND...: shows its errors only if it fails.
quietly() {
  "$@" >"$scratch/output" 2>"$scratch/errors" || {
    tail -n 20 "$scratch/output" "$scratch/errors" >&2
    return 1
  }
}

# timed KEY COMMAND...
timed() {
  local start=${EPOCHREALTIME/[.,]/}
  quietly "${@:2}"
  figures+=("$1_ms=$(((${EPOCHREALTIME/[.,]/} - start) / 1000))")
}
