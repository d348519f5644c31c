# shellcheck shell=bash
# Sourced by each case. Starts an empty local cluster with the `tine` on PATH, and stops it on exit. DEV_FLAGS adds flags to `tine dev`.
# A case exits 0 when the product is right, 1 when it is wrong, saying why last, and 2 when it could not run.
set -u
short() { echo "$*"; exit 1; }
expect() { [ "$2" = "$3" ] || short "$1: got '$2', want '$3'"; }
cleanup() { :; } # a case that starts or mounts something else redefines this

# The number of a process that has ended may soon be another's. So once a case is over, kill ends only what that case has started.
export CASE_SHELL=$$
_started_here() {
  local pid=$1
  jobs -pr | grep -qx "$pid" && return 0
  while [ "${pid:-0}" -gt 1 ]; do
    [ "$pid" = $$ ] || grep -qszx "CASE_SHELL=$$" "/proc/$pid/environ" && return 0
    pid=$(awk '$1 == "PPid:" { print $2 }' "/proc/$pid/status" 2>/dev/null)
  done
  false
}
_spare_others() {
  kill() {
    local word kept=()
    for word; do if [[ $1 = -CONT || ! $word =~ ^[0-9]+$ ]] || _started_here "$word"; then kept+=("$word"); fi; done
    builtin kill "${kept[@]}" 2>/dev/null
  }
}

WORKDIR=$(mktemp -d); chmod 755 "$WORKDIR"
tine dev --dir "$WORKDIR/dev" ${DEV_FLAGS:-} >"$WORKDIR/dev.log" 2>&1 &
DEV=$!
trap '_spare_others; cleanup; kill $DEV 2>/dev/null; wait $DEV; rm -rf --one-file-system "$WORKDIR"' EXIT
for _ in $(seq 480); do [ -s "$WORKDIR/dev/env" ] && break; sleep 0.25; done
[ -s "$WORKDIR/dev/env" ] || { echo "tine dev did not become ready: $(tail -1 "$WORKDIR/dev.log")"; exit 2; }
. "$WORKDIR/dev/env"

within() { local env; env=$(tine env "$1") && shift && (eval "$env" && "$@"); }
sql() { within "$1" psql -XqAt -v ON_ERROR_STOP=1 -c "$2"; }
tree() { tine run "$1" -- sh -ec "$2"; }
_s3() {
  local key=$1; shift
  curl -fsS --aws-sigv4 "aws:amz:$AWS_REGION:s3" -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@" "$AWS_ENDPOINT_URL/$TINE_BUCKET/$key"
}
put() { within "$1" _s3 "$2" -X PUT -H 'Content-Type: text/plain' --data-binary "$3"; }
get() { within "$1" _s3 "$2"; }
