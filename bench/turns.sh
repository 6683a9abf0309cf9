# shellcheck shell=bash
# What the turns share. They set $halvern to the launcher that is timed.

scratch=$(mktemp -d)
dir=$scratch/cluster
figures=()

on() { "${halvern:?}" "$1" --dir "$dir" "${@:2}"; }

remove_cluster() {
  [ ! -d "$dir" ] || on down >/dev/null
  rm -rf "$dir"
}

finish() {
  [ "$1" -eq 0 ] || echo "FAILED after: ${figures[*]}" >&2
  remove_cluster
  rm -rf "$scratch"
}
exec 3>&2 # A signal may come while a step's errors go to its file.
trap 'finish $? 2>&3' EXIT
trap 'exit 1' INT TERM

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
