# shellcheck shell=bash disable=SC2034
# Starts a cluster on the real tree $STORE/tree and the directory $STORE/objects, which the case has filled.
DEV_FLAGS="${DEV_FLAGS:---nodes=1} --node-flag=--files=$STORE/tree --node-flag=--objects=$STORE/objects"
. "$(dirname "$0")/../lib.sh"
cleanup() { cd /; for m in "$WORKDIR"/m?; do mountpoint -q "$m" && tine unmount "$m"; done >/dev/null 2>&1; kill $DEV 2>/dev/null; wait $DEV; rm -rf --one-file-system "$STORE"; }
ready() { for _ in $(seq 240); do tine discard "$(tine fork 2>/dev/null)" >/dev/null 2>&1 && return; sleep 0.25; done; exit 2; }
# await COMMAND... waits for write-back.
await() { for _ in $(seq 200); do "$@" 2>/dev/null && return; sleep 0.1; done; echo "never true: $*"; exit 2; }
ready; cd "$WORKDIR"; REAL=$STORE/tree
