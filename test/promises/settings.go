package main

// Sessions with differing settings share main, two forks and the nodes' connections. Each must see its own alone.

import (
	"maps"
	"time"

	"github.com/jackc/pgx/v5"
)

const settingsSchema = `
CREATE SCHEMA %[1]s_a; CREATE SCHEMA %[1]s_b;
CREATE TABLE %[1]s_a.place (id int PRIMARY KEY, v text); INSERT INTO %[1]s_a.place VALUES (1, 'a');
CREATE TABLE %[1]s_b.place (id int PRIMARY KEY, v text); INSERT INTO %[1]s_b.place VALUES (1, 'b');
CREATE TABLE @moment (id int PRIMARY KEY, at timestamptz); INSERT INTO @moment VALUES (1, '2020-01-02 12:00+00');
CREATE TABLE @signed (id text PRIMARY KEY, at timestamptz, tenant text DEFAULT current_setting('app.tenant', true));
CREATE FUNCTION @tenant() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN current_setting('app.tenant', true); END$$`

func someSetting(name string) string {
	return pick(map[string][]string{
		"timezone":    {"UTC", "Asia/Tokyo", "America/Phoenix"},
		"search_path": {run + "_a", run + "_b"},
		"app.tenant":  {nonce()},
	}[name])
}

// session ends at its first error, since it could not tell whether a change had taken effect.
func session(b *branch) {
	has := map[string]string{"timezone": someSetting("timezone"), "search_path": someSetting("search_path")}
	if rand.IntN(2) == 0 {
		has["app.tenant"] = someSetting("app.tenant")
	}
	var conn *pgx.Conn
	attempt := func(f func(Ctx) error) bool { return try("sql", b.Name, 1, 8*time.Second, f) == nil }
	if !attempt(func(ctx Ctx) error {
		config, err := pgx.ParseConfig(b.url(rand.IntN(3)))
		must(err)
		maps.Copy(config.RuntimeParams, has)
		conn, err = pgx.ConnectConfig(ctx, config)
		return err
	}) {
		nap(500)
		return
	}
	defer conn.PgConn().Conn().Close()
	send := func(q string) (first string, ok bool) {
		ok = attempt(func(ctx Ctx) error {
			results, err := conn.PgConn().Exec(ctx, q).ReadAll()
			first = "NULL"
			if err == nil && len(results[0].Rows) > 0 && results[0].Rows[0][0] != nil {
				first = string(results[0].Rows[0][0])
			}
			return err
		})
		return first, ok
	}
	ask := func(form, q string) bool {
		s := now()
		got, ok := send(q)
		if ok {
			emit(M{"k": "setting", "on": b.Name, "s": s, "has": has, "form": form, "query": q, "got": got})
		}
		return ok
	}
	tell := func(q string) bool { _, ok := send(q); return ok }
	for i, ok := 0, true; ok && i < 40; i++ {
		name := pick([]string{"timezone", "search_path", "app.tenant"})
		value, id := someSetting(name), nonce()
		switch rand.IntN(12) {
		case 0:
			ok, has[name] = tell(sf(pick([]string{"SET %s = '%s'", "SELECT set_config('%s', '%s', false)"}), name, value)), value
		case 1:
			if has[name] != "" { // or PostgreSQL would leave it defined, and empty
				ok = tell(sf(pick([]string{"BEGIN; SET LOCAL %s = '%s'; COMMIT", "BEGIN; SET %s = '%s'; ROLLBACK"}), name, value))
			}
		case 2, 3:
			ok = tell(in("INSERT INTO @signed (id, at) VALUES ('%s', '2020-01-02 12:00')", id)) &&
				ask("tenant", in("SELECT tenant FROM @signed WHERE id = '%s'", id)) && ask("local noon", in("SELECT at FROM @signed WHERE id = '%s'", id))
		case 4, 5, 6:
			ok = ask("place", "SELECT v FROM place WHERE id = 1")
		case 7, 8, 9:
			ok = ask("noon", in("SELECT at FROM @moment WHERE id = 1"))
		default:
			ok = ask("tenant", pick([]string{"SELECT current_setting('app.tenant', true)", in("SELECT @tenant()")}))
		}
		nap(60)
	}
}

func settings() {
	main := open("main")
	must(main.once(in(settingsSchema, run)))
	loop("settings", func() {
		branches := []*branch{main}
		for range 2 {
			b, _, _ := fork("main", run+"-z"+nonce())
			defer b.discard()
			branches = append(branches, b)
		}
		par(18, 6, func(int) { session(pick(branches)) })
	})
	await()
}
