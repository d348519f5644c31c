# shellcheck shell=bash
# Sourced after lib.sh. Makes a reporting role, which has pg_read_all_data and so passes no row security.
SERVER=$(python3 -c 'import json, sys; c = json.load(open(sys.argv[1])); print("postgres://postgres:%s@%s/app" % (c["postgres_password"], c["postgres"]))' "$WORKDIR/dev/cluster.json")
psql -Xq "$SERVER" -c "CREATE ROLE report LOGIN PASSWORD 'report' IN ROLE pg_read_all_data" || exit 2
REPORT=postgres://report:report@${SERVER#*@}
# everything reads each table and view that the role may, as a sync tool does.
everything() {
  psql -XqAt "$REPORT" 2>/dev/null <<<"SELECT format('TABLE %I.%I', table_schema, table_name) FROM information_schema.tables
    WHERE table_schema NOT IN ('pg_catalog', 'information_schema') \gexec"
}
