package main

// A fork runs a migration of several steps, which is merged into main, taken by an earlier fork and reverted.
// PostgreSQL itself says what should come of it: main runs the same statements on a temporary table.

import (
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// In these, # is the table and ~ its name without the schema.
var (
	unmigrated = []string{
		"CREATE TABLE # (id int PRIMARY KEY, a text, b text, c text, d text, n int)",
		"INSERT INTO # SELECT g, 'a' || g, 'b' || g, 'c' || g, 'd' || g, g FROM generate_series(1, 6) g",
	}
	recipes = map[string][]string{
		"backfill": {"ALTER TABLE # ADD e text", "UPDATE # SET e = 'e' || id", "ALTER TABLE # ALTER e SET DEFAULT 'e'", "ALTER TABLE # ALTER e SET NOT NULL"},
		"replace":  {"ALTER TABLE # ADD a2 text", "UPDATE # SET a2 = upper(a)", "ALTER TABLE # DROP a", "ALTER TABLE # RENAME a2 TO a"},
		"swap":     {"ALTER TABLE # RENAME b TO was", "ALTER TABLE # RENAME c TO b", "ALTER TABLE # RENAME was TO c"},
		"readd":    {"ALTER TABLE # DROP d", "ALTER TABLE # ADD d text DEFAULT 'new'"},
		"retype":   {"ALTER TABLE # ALTER n TYPE bigint USING n * 2"},
		"defaults": {"ALTER TABLE # ADD f int DEFAULT 1", "ALTER TABLE # ALTER f SET DEFAULT 2", "INSERT INTO # (id) VALUES (7)"},
		"edit":     {"DELETE FROM # WHERE id = 2", "UPDATE # SET b = 'edited', id = 9 WHERE id = 3"},
		"rebuild":  {"CREATE TABLE #_new (LIKE # INCLUDING ALL)", "INSERT INTO #_new SELECT * FROM # WHERE id <> 5", "DROP TABLE #", "ALTER TABLE #_new RENAME TO ~"},
	}
)

const shape = `SELECT concat_ws(' ', attname, format_type(atttypid, atttypmod), attnotnull) FROM pg_attribute WHERE attrelid = '#'::regclass AND attnum > 0 AND NOT attisdropped
UNION ALL SELECT to_jsonb(t)::text FROM # t`

func aimed(schema, table string, statements ...string) (aimed []string) {
	for _, q := range statements {
		aimed = append(aimed, strings.NewReplacer("#", schema+"."+table, "~", table).Replace(q))
	}
	return aimed
}

// plainly returns the shape of a temporary table after the statements.
func (b *branch) plainly(statements []string) (got []string) {
	must(b.sql(func(ctx Ctx, c *pgx.Conn) error {
		_, err := c.Exec(ctx, "BEGIN; "+strings.Join(aimed("pg_temp", "twin", statements...), "; "))
		if err != nil {
			return err
		}
		rows, _ := c.Query(ctx, aimed("pg_temp", "twin", shape)[0], pgx.QueryExecModeSimpleProtocol)
		if got, err = pgx.CollectRows(rows, pgx.RowTo[string]); err == nil {
			_, err = c.Exec(ctx, "ROLLBACK")
		}
		return err
	}))
	return got
}

func migrate() {
	main, table := open("main"), "m"+nonce()
	defer main.close()
	names := slices.Sorted(maps.Keys(recipes))
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[:1+rand.IntN(4)]
	var steps []string
	for _, name := range names {
		steps = append(steps, recipes[name]...)
	}
	before, after := main.plainly(unmigrated), main.plainly(slices.Concat(unmigrated, steps))
	must(main.once(aimed(run, table, unmigrated...)...))
	shows := func(b *branch, when string, want []string) {
		s := now()
		got := b.query(sf("%s /* %s */", aimed(run, table, shape)[0], nonce()))
		emit(M{"k": "migrated", "on": b.Name, "host": b.Host, "s": s, "steps": names, "when": when, "want": want, "got": got})
	}
	lands := func(call, what string, req M) (reply outcome) {
		ev := M{"k": "migration", "s": now(), "steps": names, "table": table, "what": what}
		req["request_id"], req["keep_seconds"] = nonce(), keepSeconds
		if err := refusable(call, req, &reply, false); refused(err) {
			ev["declined"] = err.Error()
		} else {
			must(err)
		}
		ev["e"], ev["landed"], ev["conflicts"] = now(), reply.Landed, reply.Conflicts
		emit(ev)
		return reply
	}
	b, _, _ := fork("main", run+"-"+table)
	defer b.discard()
	defer b.close()
	earlier, _, _ := fork("main", b.Name+"-earlier")
	defer earlier.discard()
	defer earlier.close()
	for together := range slices.Chunk(aimed(run, table, steps...), pick([]int{1, 2, len(steps)})) {
		must(b.once(together...))
	}
	shows(b, "after its migration", after)
	shows(main, "before the merge", before)
	merged := lands("merge", "merge", M{"branch": b.Name, "into": "main"})
	either := func(landed bool, yes, no []string) []string { return map[bool][]string{true: yes, false: no}[landed] }
	shows(main, "after the merge", either(merged.Landed, after, before))
	shows(earlier, "after a merge into its parent", before)
	if merged.Landed {
		refreshed := lands("merge", "refresh", M{"branch": "main", "into": earlier.Name})
		shows(earlier, "after taking main", either(refreshed.Landed, after, before))
		reverted := lands("revert", "revert", M{"merge": merged.ID})
		shows(main, "after the revert", either(reverted.Landed, before, after))
		shows(earlier, "after a revert in its parent", either(refreshed.Landed, after, before))
	}
	must(main.once(aimed(run, table, "DROP TABLE #")...))
	shows(b, "after main dropped the table", after)
}

func migrations() {
	loop("migration", func() { migrate(); nap(4000) })
	await()
}
