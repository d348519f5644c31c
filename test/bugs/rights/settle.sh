# shellcheck shell=bash
# asks TEXT COMMAND... expects a merge, rebase or revert to be refused for a conflict that says that.
asks() {
  local said
  said=$("${@:2}" --json) && short "${*:2} did not ask about '$1'"
  [[ $said == *'"conflicts"'*"$1"* ]] || short "${*:2} has no conflict that says '$1': $said"
}
# settle SIDE COMMAND... runs it again and again, taking that side in each conflict, until it lands.
settle() {
  local said id choices=()
  for _ in 1 2 3 4; do
    said=$("${@:2}" "${choices[@]}" --json) && return
    for id in $(python3 -c 'import json, sys; print(*(c["id"] for c in json.load(sys.stdin)["conflicts"]))' <<<"$said"); do choices+=(--choose "$id=$1"); done
  done
  short "${*:2} does not land with $1: $said"
}
may() { sql main "SELECT has_table_privilege('$1', '$2', '${3:-SELECT}')"; }
