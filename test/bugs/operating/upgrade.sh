# shellcheck shell=bash
# Starts a cluster with the program $OLD. Then `upgrade` starts this release in its place.
NEW=$PATH; PATH=$(dirname "$OLD"):$PATH
. "$(dirname "$0")/../lib.sh"
kill_nodes() {
  local node pid
  for node in "$WORKDIR"/dev/node?; do pid=$(cat "$node/pid"); touch "$node/hold"; kill -KILL "$pid"; await_state "$pid" Z; done
}
upgrade() {
  kill $DEV; wait $DEV; rm -f "$WORKDIR"/dev/node?/hold; PATH=$NEW
  tine dev --dir "$WORKDIR/dev" $DEV_FLAGS >"$WORKDIR/dev.log" 2>&1 &
  DEV=$!
  for _ in $(seq 600); do
    ! grep -ahm1 '^panic' "$WORKDIR"/dev/node?/log || short 'the upgraded node panics'
    [ ! -s "$WORKDIR/dev/env" ] || return 0
    kill -0 $DEV 2>/dev/null || break
    sleep 0.1
  done
  short "the upgraded cluster does not start: $(tail -1 "$WORKDIR/dev/node1/log")"
}
