package online_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

const (
	indexes = `CREATE INDEX by_n ON orders (n DESC) INCLUDE (parent); CREATE INDEX by_code ON orders (code text_pattern_ops); COMMENT ON INDEX by_code IS 'kept';
		CREATE INDEX ON orders (lower(code), state) WHERE code IN ('c7', 'c8') AND n > 0; CREATE INDEX ON orders USING gin (doc); CREATE INDEX ON orders ((doc ->> 'k'));
		CREATE UNIQUE INDEX once ON orders (id, code) WHERE state <> 'gone'; ALTER TABLE orders ADD UNIQUE (n, id);`
	checks   = `ALTER TABLE orders ADD CHECK (n > 0), ALTER code SET NOT NULL, ADD kind int NOT NULL DEFAULT 7 CHECK (kind < 10);`
	keys     = `ALTER TABLE orders ADD FOREIGN KEY (parent) REFERENCES parents, ADD other int REFERENCES parents;`
	corrects = `UPDATE orders SET n = 1, code = 'first', parent = 1 WHERE id = 1; INSERT INTO orders VALUES (9000, 9000, 'last');`
	spoiled  = `; UPDATE orders SET n = -1, code = NULL, parent = 99 WHERE id = 1`
)

func TestMainEndsAsTheMigrationWouldLeaveIt(t *testing.T) {
	for name, c := range map[string]struct{ setup, migration string }{
		"plain":       {plain + spoiled, corrects + indexes + checks + keys},
		"partitioned": {partitioned + spoiled, corrects + indexes + checks},
		"keyless":     {keyless, `CREATE INDEX ON orders (n); ALTER TABLE orders ADD kind int NOT NULL DEFAULT 7 CHECK (kind < 10); INSERT INTO orders (id) VALUES (0)`},
		"renamed":     {plain + `; CREATE INDEX ON orders (n); ALTER TABLE orders ADD CHECK (n > 0), ADD FOREIGN KEY (parent) REFERENCES parents`, `ALTER TABLE orders RENAME n TO m; ALTER TABLE parents RENAME TO elders; ALTER TABLE orders ADD CHECK (m < 9999)`},
		"validated":   {plain + `; ALTER TABLE orders ADD CONSTRAINT positive CHECK (n > 0) NOT VALID`, `ALTER TABLE orders VALIDATE CONSTRAINT positive`},
	} {
		t.Run(name, func(t *testing.T) {
			direct, s := newSite(t, c.setup), newSite(t, c.setup)
			direct.onMain(c.migration)
			s.land(s.migrate(c.migration))
			want := direct.onMain(definitions)
			require.Equal(t, want, s.onMain(definitions))
			require.Equal(t, want, s.inNewFork(definitions))
			require.Empty(t, s.onMain(prepared))
			s.onMain(`CREATE EXTENSION IF NOT EXISTS amcheck SCHEMA public; SELECT bt_index_check(oid, heapallindexed => true) FROM pg_class
				WHERE relnamespace = current_schema()::regnamespace AND relkind = 'i' AND relam = 403`)
		})
	}
}

func TestWhatIsAdoptedIsEnforced(t *testing.T) {
	s := newSite(t, plain)
	writer := cluster.SQL(t, shared.Branch(t, "main")) // which has read the table's definition before
	write := func(values string) error {
		_, err := writer.Exec(t.Context(), "INSERT INTO "+s.schema+".orders (id, n, code, parent) VALUES "+values)
		return err
	}
	request := s.migrate(`CREATE UNIQUE INDEX once ON orders (code);` + checks + keys)
	finish := s.stall(request, "merge.proved")
	require.NoError(t, write(`(6000, 1, 'new', 1)`))
	built := s.onMain(prepared)
	result := finish()
	require.NoError(t, result.err)
	require.True(t, result.Landed)
	require.Equal(t, built, s.onMain(`SELECT 'once'::regclass::oid`), "the index was built again")
	for values, code := range map[string]string{
		`(6001, 1, 'new', 1)`: "23505", `(6001, 0, 'a', 1)`: "23514", `(6001, 1, NULL, 1)`: "23502", `(6001, 1, 'a', 9)`: "23503", `(6001, 1, ` + tooLarge + `, 1)`: "54000",
	} {
		require.ErrorContains(t, write(values), code)
	}
}

// Each write comes after the proofs, and breaks what the source adds. It is main's to keep, so the merge is refused.
func TestNobodyIsRejectedBeforeTheVerdict(t *testing.T) {
	for name, c := range map[string]struct{ migration, write, refusal string }{
		"unique":     {`CREATE UNIQUE INDEX ON orders (code)`, `UPDATE orders SET code = 'c1' WHERE id = 2`, "a key is duplicated"},
		"too large":  {`CREATE INDEX ON orders (code)`, `UPDATE orders SET code = ` + tooLarge + ` WHERE id = 2`, "--lock-limit"},
		"check":      {`ALTER TABLE orders ADD CHECK (n > 0)`, `INSERT INTO orders VALUES (6000, 0)`, "is violated by some row"},
		"not null":   {`ALTER TABLE orders ALTER n SET NOT NULL`, `INSERT INTO orders VALUES (6000)`, "contains null values"},
		"new child":  {keys, `UPDATE orders SET parent = 9 WHERE id = 2`, "violates foreign key"},
		"old parent": {`CREATE INDEX ON orders (parent);` + keys, `DELETE FROM parents WHERE id = 2`, "violates foreign key"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, plain)
			before := s.onMain(definitions)
			finish := s.stall(s.migrate(c.migration), "merge.proved")
			s.onMain("SET lock_timeout = '500ms'; " + c.write)
			result := finish()
			require.False(t, result.Landed)
			require.Contains(t, fmt.Sprint(result.err, result.Conflicts), c.refusal)
			s.requireSwept()
			require.Equal(t, before, s.onMain(definitions))
		})
	}
}

func TestRowsThatBrokeItAllAlongAreAConflict(t *testing.T) {
	s := newSite(t, plain)
	request := s.migrate(`CREATE UNIQUE INDEX ON orders (n)`)
	s.onMain(`UPDATE orders SET n = 1 WHERE id = 2`)
	reply, err := shared.Client.Merge(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, reply.Conflicts, 1)
	s.requireSwept()
	s.onMain(`UPDATE orders SET n = 2 WHERE id = 2`)
	s.land(request)
}

func TestNoForkInheritsAPreparedIndex(t *testing.T) {
	s := newSite(t, plain)
	before := s.inNewFork(definitions)
	// Main's own DDL has the table described anew.
	finish := s.stall(s.migrate(`CREATE INDEX by_n ON orders (n)`), "merge.index-built")
	s.onMain(`COMMENT ON TABLE orders IS 'described anew'`)
	fork := shared.Fork(t, "main")
	require.NotEmpty(t, s.onMain(prepared))
	require.True(t, finish().Landed)
	require.Equal(t, before, s.must(fork.FailoverDatabaseURL(), definitions))
	require.Contains(t, s.inNewFork(definitions), "by_n")
}

func TestACrashRemovesWhatWasPrepared(t *testing.T) {
	const coordinator = "node1"
	direct, err := client.New(client.Config{URL: "http://" + shared.Plan.Nodes[0].Control, Token: shared.Plan.Token, RetryFor: time.Minute})
	require.NoError(t, err)
	for _, point := range []string{"index-built", "proved", "index-adopted", "rows-staged"} {
		t.Run(point, func(t *testing.T) {
			s := newSite(t, plain)
			before, request := s.onMain(definitions), s.migrate(`CREATE UNIQUE INDEX once ON orders (code);`+checks)
			shared.Hold(t, coordinator)
			defer shared.Up(t, coordinator)
			ctx, abandon := context.WithCancel(t.Context())
			ended := s.interrupt(ctx, direct, request, shared.Arm(t, "merge."+point, "kill"))
			abandon()
			<-ended
			s.requireSwept()
			require.Equal(t, before, s.onMain(definitions))
			s.land(request)
			require.Contains(t, s.onMain(definitions), "CREATE UNIQUE INDEX once")
		})
	}
}

func TestLockedWorkHasALimit(t *testing.T) {
	var manyColumns strings.Builder
	for n := 1; n < 20; n++ {
		fmt.Fprintf(&manyColumns, ", ADD c%d int", n)
	}
	for name, c := range map[string]struct{ setup, migration, work string }{
		"index that may fail": {plain, `CREATE INDEX ON orders ((10 / n))`, "orders: index"},
		"new column's index":  {plain, `ALTER TABLE orders ADD extra int; CREATE INDEX ON orders (extra)`, "orders: index"},
		"class that may fail": {plain + `; CREATE EXTENSION IF NOT EXISTS intarray SCHEMA public; ALTER TABLE orders ADD tags int[]`, `CREATE INDEX ON orders USING gin (tags gin__int_ops)`, "orders: index"},
		"deferrable key":      {keyless + `; ALTER TABLE orders ADD PRIMARY KEY (id) DEFERRABLE`, `ALTER TABLE orders ADD CHECK (n > 0)`, "orders: constraint"},
		"wider integer":       {plain, `ALTER TABLE orders ALTER n TYPE bigint`, "rewriting the table"},
		"dropped table":       {keyless, `DROP TABLE orders`, "keeping the dropped table"},
		"text with no key":    {keyless, `ALTER TABLE orders ALTER state TYPE text`, "keeping the table"},
		"many changes":        {plain, `ALTER TABLE parents ADD c0 int` + manyColumns.String(), "making 20 changes"},
		"new partition":       {partitioned, `CREATE TABLE far PARTITION OF orders FOR VALUES FROM (8000) TO (9000)`, "searching the default partition"},
		"rows":                {plain, `ALTER TABLE parents ADD note text; INSERT INTO parents SELECT generate_series(5, 3000)`, "landing 2996 rows"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, c.setup)
			before, request := s.onMain(definitions), s.migrate(c.migration)
			for _, request.DryRun = range []bool{true, false} {
				_, err := shared.Client.Merge(t.Context(), request)
				require.ErrorContains(t, err, c.work)
			}
			require.Equal(t, before, s.onMain(definitions))
			limit := "20"
			if strings.HasPrefix(c.work, "keeping") { // a copy counts for several times its size
				limit = "40"
			}
			require.Contains(t, shared.Tine(t, "merge", request.Branch, "--lock-limit", limit), "merged")
		})
	}
}

func TestWhatIsCopiedAheadOrNotAtAllHasNoLimit(t *testing.T) {
	for _, migration := range []string{`DROP TABLE orders`, `ALTER TABLE orders ALTER state TYPE text`, `ALTER TABLE orders ALTER state TYPE varchar(50)`} {
		s := newSite(t, plain)
		const digest = `SELECT sum(hashtext(o::text)) FROM orders o`
		earlier, was := shared.Fork(t, "main"), s.onMain(digest)
		s.land(s.migrate(migration))
		if migration != `DROP TABLE orders` {
			s.onMain(`UPDATE orders SET state = repeat('x', 50) WHERE id < 9`)
			require.Equal(t, s.onMain(digest), s.inNewFork(digest))
		}
		require.Equal(t, was, s.must(earlier.FailoverDatabaseURL(), digest))
		_, err := s.query(earlier.FailoverDatabaseURL(), `UPDATE orders SET state = repeat('x', 21) WHERE id = 1`)
		require.ErrorContains(t, err, "too long")
	}
}

func TestTheHistoryThatAConvertedTableInheritsCounts(t *testing.T) {
	s := newSite(t, `CREATE TABLE orders (id int PRIMARY KEY, state varchar(20))`)
	request := s.migrate(`ALTER TABLE orders ALTER state TYPE text`)
	s.onMain(`INSERT INTO orders SELECT generate_series(1, 60000), 'open'`)
	_, err := shared.Client.Merge(t.Context(), request)
	require.ErrorContains(t, err, "passing on 60000 rows of history")
	request.LockLimitMiB = 3
	s.land(request)
}

func TestADryRunLeavesNothing(t *testing.T) {
	s := newSite(t, plain)
	before, request := s.onMain(definitions), s.migrate(`CREATE INDEX ON orders (n);`+checks)
	request.DryRun = true
	s.land(request)
	require.Equal(t, before, s.onMain(definitions))
	s.onMain(`UPDATE orders SET n = 0 WHERE id = 1`)
	reply, err := shared.Client.Merge(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, reply.Conflicts, 1)
}

func TestARevertPreparesToo(t *testing.T) {
	s := newSite(t, plain+`; CREATE UNIQUE INDEX once ON orders (code); CREATE INDEX risky ON orders ((10 / n)); ALTER TABLE orders ADD CONSTRAINT positive CHECK (n > 0)`)
	before := s.onMain(definitions)
	first, second := s.land(s.migrate(`DROP INDEX risky`)), s.land(s.migrate(`DROP INDEX once; ALTER TABLE orders DROP CONSTRAINT positive`))
	revert := func(id uint64, limit int64) error {
		reply, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: id, LockLimitMiB: limit})
		require.Empty(t, reply.Conflicts)
		return err
	}
	require.NoError(t, revert(second.ID, 1))
	require.ErrorContains(t, revert(first.ID, 1), "--lock-limit")
	require.NoError(t, revert(first.ID, 20))
	require.Equal(t, before, s.onMain(definitions))
}

func TestOtherMergesLandDuringABuild(t *testing.T) {
	s := newSite(t, plain)
	rows := s.migrate(`UPDATE orders SET code = 'other' WHERE id = 1`)
	finish := s.stall(s.migrate(`CREATE UNIQUE INDEX ON orders (code)`), "merge.index-built")
	s.land(rows)
	require.True(t, finish().Landed)
}

// A reader outlasts the merge's patience for its lock.
func TestAnIndexOutlivesAWaitForTheLock(t *testing.T) {
	s := newSite(t, plain)
	reached, release := shared.Stall(t, "merge.proved")
	ended := s.interrupt(t.Context(), shared.Client, s.migrate(`CREATE INDEX by_n ON orders (n)`), reached)
	built := s.onMain(prepared)
	commit := s.begin(`LOCK orders IN ACCESS SHARE MODE`)
	release()
	commit(`SELECT pg_sleep(4)`)
	require.True(t, (<-ended).Landed)
	require.Equal(t, built, s.onMain(`SELECT 'by_n'::regclass::oid`))
}

func TestNothingMadeFromMainHasAPreparedIndex(t *testing.T) {
	s := newSite(t, plain+`; CREATE INDEX ON orders (parent); CREATE TABLE other (n int); CREATE INDEX ON other (n)`)
	finish := s.stall(s.migrate(`CREATE UNIQUE INDEX by_n ON orders (n)`), "merge.index-built")
	s.onMain(`CREATE TABLE twin (LIKE orders INCLUDING ALL); CREATE TABLE split (LIKE orders INCLUDING INDEXES) PARTITION BY HASH (id)`)
	_, err := s.query(shared.Plan.DatabaseURL(), `TABLE other; CREATE TABLE unclear (LIKE orders INCLUDING ALL)`)
	assert.ErrorContains(t, err, "55006")
	dump, err := exec.CommandContext(t.Context(), "pg_dump", "--schema-only", "--schema", s.schema, shared.Plan.DatabaseURL()).CombinedOutput()
	require.NoError(t, err, "%s", dump)
	require.NotEmpty(t, s.onMain(prepared))
	require.True(t, finish().Landed)
	assert.Contains(t, string(dump), "orders_parent_idx")
	assert.NotContains(t, string(dump), "tine_prepared")
	const copies = `SELECT indexname FROM pg_indexes WHERE schemaname = current_schema() AND tablename IN ('twin', 'split') ORDER BY 1`
	assert.Equal(t, "split_parent_idx\nsplit_pkey\ntwin_parent_idx\ntwin_pkey", s.onMain(copies))
	assert.Equal(t, s.onMain(copies), s.inNewFork(copies))
	assert.Equal(t, "true", s.onMain(`SELECT concat(indisvalid::text, obj_description(indexrelid, 'pg_class')) FROM pg_index WHERE indexrelid = 'by_n'::regclass`))
}
