package rewrite

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// A guard on the search for a foreign or unique key would make each write read a whole table.
func TestConstraintsSearchUnguarded(t *testing.T) {
	keys := map[string]string{
		"int": "1", "bigint": "1", "text": "a", "varchar(9)": "a", "char(3)": "a", "citext": "a", "date": "2020-01-01", "timestamptz": "2020-01-01",
		"uuid": "00000000-0000-0000-0000-000000000001", "numeric": "1", "numeric(9, 2)": "1", "mood": "calm", "inet": "::1", "bytea": "a", "int[]": "{1}",
	}
	setup := `CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('calm');`
	for kind := range keys {
		setup += fmt.Sprintf(`CREATE TABLE "p %[1]s" (id %[1]s PRIMARY KEY, name text); CREATE UNIQUE INDEX ON "p %[1]s" (lower(name));
			CREATE TABLE "c %[1]s" (id int PRIMARY KEY, parent %[1]s UNIQUE REFERENCES "p %[1]s" ON DELETE CASCADE);`, kind)
	}
	w := newWorld(t, setup, Options{})
	s := w.open(w.fork(w.root))
	const guarded = `SELECT count(*) FROM pg_proc WHERE prosrc LIKE '%tine\_guard%' OR prosrc LIKE '%num\_nulls(ROW%'`
	for kind, value := range keys {
		before := w.main.must(guarded)
		s.must(fmt.Sprintf(`INSERT INTO "p %s" VALUES ($1, 'a')`, kind), value)
		s.must(fmt.Sprintf(`INSERT INTO "c %s" VALUES (1, $1)`, kind), value)
		s.must(fmt.Sprintf(`DELETE FROM "p %s"`, kind))
		require.Equal(t, "0", s.must(fmt.Sprintf(`SELECT count(*) FROM "c %s"`, kind)))
		if w.main.must(guarded) != before {
			t.Errorf("a key of type %s is guarded", kind)
		}
	}
}
