# shellcheck shell=bash
# One node, with main on port 5441 and two row hosts, one and two, on 5444 and 5445. Sourced after lib.sh, whose cluster is not used.
# The server on port $GUARDED has two synchronous standbys, of which any one will do.
kill $DEV; wait $DEV
bin=${TINE_POSTGRES_BIN:-$(dirname "$(readlink -f "$(command -v initdb)")")} pgs=$WORKDIR/pg node=
pg() { (cd / && setpriv --reuid nobody --regid nogroup --clear-groups "$bin/$1" "${@:2}") >/dev/null; }
cleanup() { kill -9 $node; wait $node; for s in "$pgs"/544?; do pg pg_ctl -D "$s" -m immediate stop; done; } 2>/dev/null
on() { timeout 20 psql -XqAt -v ON_ERROR_STOP=1 -h 127.0.0.1 -p "$1" -U postgres -d "${db:-shop}" -c "$2"; }
eventually() { wait_for "$*" "$@" 2>/dev/null; }
says() { [ "$(on "$1" "$2")" = t ]; }
url() { echo "postgres://postgres@127.0.0.1:$1$([ "$1" != "$GUARDED" ] || echo ,127.0.0.1:5442,127.0.0.1:5443)/shop?sslmode=disable&connect_timeout=2"; }
mkdir "$pgs" "$WORKDIR"/{tree,bucket} && chown nobody "$pgs" || exit 2
for s in 5441 5444 5445; do
  pg initdb -N -D "$pgs/$s" -U postgres -A trust && printf '%s\n' "unix_socket_directories=''" max_prepared_transactions=16 wal_keep_size=128MB >>"$pgs/$s/postgresql.conf" &&
    pg pg_ctl -D "$pgs/$s" -o "-p $s" -l "$pgs/$s.log" -w start && db=postgres on $s 'CREATE DATABASE shop' || exit 2
done
for s in 5442 5443; do
  pg pg_basebackup -N -d "host=127.0.0.1 port=$GUARDED user=postgres application_name=s$s" -D "$pgs/$s" -R -c fast && pg pg_ctl -D "$pgs/$s" -o "-p $s" -l "$pgs/$s.log" -w start || exit 2
done
on "$GUARDED" "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (s5442, s5443)'" && on "$GUARDED" 'SELECT pg_reload_conf()' >/dev/null || exit 2
printf '%s\n' '[peers]' "n1 = '127.0.0.1:7100'" >"$WORKDIR/node.toml"
tine node --config "$WORKDIR/node.toml" --name n1 --dir "$WORKDIR/n1" --files "$WORKDIR/tree" --objects "$WORKDIR/bucket" --database "$(url 5441)" \
  --listen-peer 127.0.0.1:7100 --listen-control 127.0.0.1:7101 --listen-sql 127.0.0.1:7102 --listen-s3 127.0.0.1:7103 --listen-file 127.0.0.1:7104 >"$WORKDIR/n1.log" 2>&1 &
node=$!
export TINE_URL=http://127.0.0.1:7101
{ timeout 90 tine cluster wait && tine host add one "$(url 5444)" --no-standby && tine host add two "$(url 5445)" --no-standby; } >/dev/null || exit 2
eventually says "$GUARDED" 'SELECT synchronous FROM tine.timeline'

# behind cuts one standby off. It begins just after the cluster's own cut, which comes every two seconds, and which that standby would be refused for lacking.
behind() {
  local lsn
  eventually says "$GUARDED" "SELECT max(id) > $(on "$GUARDED" 'SELECT max(id) FROM tine.markers') FROM tine.markers"
  sleep 0.1
  lsn=$(on "$GUARDED" 'SELECT pg_current_wal_flush_lsn()') && eventually says 5443 "SELECT pg_last_wal_replay_lsn() >= '$lsn'"
  on 5443 "ALTER SYSTEM SET primary_conninfo = ''" && on 5443 'SELECT pg_reload_conf()' >/dev/null || exit 2
  eventually says "$GUARDED" "SELECT count(*) = 1 FROM pg_stat_replication"
}
# fail_over promotes it. With CONTROL=1 it promotes the other, which has everything.
fail_over() { pg pg_ctl -D "$pgs/$GUARDED" -m immediate stop && pg pg_ctl -D "$pgs/$([ -n "${CONTROL:-}" ] && echo 5442 || echo 5443)" -w promote || exit 2; }
# served BRANCH is false if its server is refused for lacking a commit.
served() {
  for try in $(seq 240); do
    timeout $((2 + try)) tine fork --from "$1" ${2:+--host "$2"} >/dev/null 2>&1 && return
    grep -q 'the database lacks' "$WORKDIR/n1.log" && return 1
    sleep 0.5
  done
  echo "it is neither served nor refused: $(tail -3 "$WORKDIR/n1.log")"
  exit 2
}
