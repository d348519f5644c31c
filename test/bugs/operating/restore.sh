# shellcheck shell=bash
# Sourced after lib.sh, for a cluster on stand-ins.
SERVER=$(python3 -c 'import json, sys; c = json.load(open(sys.argv[1])); print("postgres://postgres:%s@%s" % (c["postgres_password"], c["postgres"]))' "$WORKDIR/dev/cluster.json")
# save and restore follow docs/backup.md. The database's backup is physical, and the stand-ins are idle while they are copied.
dev=$WORKDIR/dev
save() {
  mkdir "$WORKDIR/saved"
  tine backup "$WORKDIR/tine.backup" -- sh -ec '"$0/pg_basebackup" -d "$1/app" -D "$2/database" -c fast; cp -a "$3"/files? "$3"/objects? "$2"' \
    "$(sql main "SELECT setting FROM pg_config WHERE name = 'BINDIR'")" "$SERVER" "$WORKDIR/saved" "$dev" || short "the backup failed"
}
restore() {
  kill $DEV; wait $DEV
  chown -R --reference "$dev/postgres/data/data" "$WORKDIR/saved/database"
  rm -r "$dev"/node?/data "$dev"/files? "$dev"/objects? "$dev/postgres/data/data"
  mv "$WORKDIR/saved/database" "$dev/postgres/data/data"; mv "$WORKDIR"/saved/* "$dev"
  tine dev --dir "$dev" --node-flag=--restore="$WORKDIR/tine.backup" >"$WORKDIR/dev.log" 2>&1 &
  DEV=$!
  for _ in $(seq 240); do [ -s "$dev/env" ] && return; sleep 0.25; done
  short "the restored cluster did not become ready: $(tail -1 "$dev/node1/log")"
}
