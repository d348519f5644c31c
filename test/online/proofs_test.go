package online_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// Each write comes after the fork, and breaks what the source adds only as the merged schema reads it.
func TestAProofMeansWhatTheConstraintWill(t *testing.T) {
	for name, c := range map[string]struct{ setup, migration, write, refusal string }{
		"renamed relation": {
			`ALTER TABLE orders ADD about regclass`,
			`ALTER TABLE parents RENAME TO elders; ALTER TABLE orders ADD CHECK (about::text NOT LIKE '%elders')`,
			`UPDATE orders SET about = 'parents' WHERE id = 2`, "is violated by some row",
		},
		"new column's collation": {
			`CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false)`,
			`ALTER TABLE orders ADD banned text COLLATE blind DEFAULT 'bad'; ALTER TABLE orders ADD CHECK (code <> banned)`,
			`UPDATE orders SET code = 'BAD' WHERE id = 2`, "is violated by some row",
		},
		"key of another type": {
			`CREATE TABLE states (name varchar(9) PRIMARY KEY); INSERT INTO states VALUES ('a '); ALTER TABLE orders ADD short char(3)`,
			`ALTER TABLE orders ADD FOREIGN KEY (short) REFERENCES states`,
			`UPDATE orders SET short = 'a' WHERE id = 2`, "violates foreign key",
		},
		"new column's later default": {
			``, `ALTER TABLE orders ADD most int DEFAULT 6000; ALTER TABLE orders ALTER most SET DEFAULT 9000; ALTER TABLE orders ADD CHECK (n < most)`,
			`UPDATE orders SET n = 7000 WHERE id = 2`, "is violated by some row",
		},
		"new column's domain": {
			`CREATE DOMAIN small AS int DEFAULT 6000`, `ALTER TABLE orders ADD most small; ALTER TABLE orders ADD CHECK (n < most)`,
			`UPDATE orders SET n = 7000 WHERE id = 2`, "is violated by some row",
		},
		"nulls not distinct": {
			``, `CREATE UNIQUE INDEX ON orders (n) NULLS NOT DISTINCT`, `UPDATE orders SET n = NULL WHERE id < 3`, "could not create unique index",
		},
		"index's collation": {
			`CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false)`,
			`CREATE UNIQUE INDEX ON orders (code COLLATE blind)`, `UPDATE orders SET code = 'C1' WHERE id = 2`, "could not create unique index",
		},
		"index's class": {
			``, `CREATE UNIQUE INDEX ON orders (code bpchar_ops)`, `UPDATE orders SET code = 'c1 ' WHERE id = 2`, "could not create unique index",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, plain+"; "+c.setup)
			request := s.migrate(c.migration)
			request.LockLimitMiB = 0
			s.onMain(c.write)
			reply, err := shared.Client.Merge(t.Context(), request)
			require.False(t, reply.Landed)
			require.Contains(t, fmt.Sprint(err, reply.Conflicts), c.refusal)
			s.requireSwept()
		})
	}
}

// A revert and a rename each give the table another name in one of the merge's schemas.
func TestAnIndexIsAdoptedUnderItsTablesLock(t *testing.T) {
	for name, prepare := range map[string]func(s site) func() bool{
		"renamed on main": func(s site) func() bool {
			request := s.migrate(`CREATE UNIQUE INDEX once ON orders (code)`)
			s.onMain(`ALTER TABLE orders RENAME TO sales`)
			return func() bool { reply, _ := shared.Client.Merge(s.t.Context(), request); return reply.Landed }
		},
		"reverted after a rename": func(s site) func() bool {
			s.onMain(`CREATE UNIQUE INDEX once ON orders (code)`)
			id := s.land(s.migrate(`DROP INDEX once`)).ID
			s.onMain(`ALTER TABLE orders RENAME TO sales`)
			return func() bool {
				reply, _ := shared.Client.Revert(s.t.Context(), api.RevertRequest{Merge: id})
				return reply.Landed
			}
		},
		"reverted with a rename": func(s site) func() bool {
			s.onMain(`CREATE UNIQUE INDEX once ON orders (code)`)
			id := s.land(s.migrate(`DROP INDEX once; ALTER TABLE orders RENAME TO sales`)).ID
			return func() bool {
				reply, _ := shared.Client.Revert(s.t.Context(), api.RevertRequest{Merge: id})
				return reply.Landed
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, plain)
			merge, reached, landed := prepare(s), shared.Arm(t, "merge.index-built", "0s"), make(chan bool, 1)
			proved, release := shared.Stall(t, "merge.proved")
			go func() { landed <- merge() }()
			require.Eventually(t, func() bool { return reached() && proved() }, patience, time.Millisecond)
			commit := s.begin(`UPDATE sales SET code = 'c1' WHERE id = 2`)
			release()
			commit(`SELECT pg_sleep(1.5)`)
			require.False(t, <-landed)
			s.requireSwept()
		})
	}
}

func TestWritesThatGoAroundTheUsualPath(t *testing.T) {
	const twin = `UPDATE orders SET n = 1 WHERE id = 2`
	for name, c := range map[string]struct{ setup, migration, point, write string }{
		"as a replica":               {plain, `CREATE UNIQUE INDEX ON orders (n)`, "proved", `SET session_replication_role = replica; ` + twin},
		"triggers off":               {plain, `CREATE UNIQUE INDEX ON orders (n)`, "proved", `ALTER TABLE orders DISABLE TRIGGER ALL; ` + twin},
		"triggers off, as a replica": {plain, `CREATE UNIQUE INDEX ON orders (n)`, "proved", `SET session_replication_role = replica; ALTER TABLE orders DISABLE TRIGGER ALL; ` + twin},
		"in a savepoint":             {plain, `CREATE UNIQUE INDEX ON orders (n)`, "proved", `BEGIN; SAVEPOINT s; ` + twin + `; RELEASE s; COMMIT`},
		"to a new key":               {plain, `CREATE UNIQUE INDEX ON orders (n)`, "proved", `INSERT INTO orders VALUES (6000, 6000); UPDATE orders SET id = 6001, n = 1 WHERE id = 6000`},
		"after truncation":           {plain, `CREATE UNIQUE INDEX ON orders (n)`, "index-built", `TRUNCATE orders; ` + fill + `; ` + twin},
		"after a rewrite":            {plain, `CREATE UNIQUE INDEX ON orders (n)`, "index-built", `CLUSTER orders USING orders_pkey; ` + twin},
		"to a partition":             {partitioned, `ALTER TABLE orders ADD CHECK (n > 0)`, "proved", `UPDATE low SET n = 0 WHERE id = 2`},
		"across partitions":          {partitioned, `ALTER TABLE orders ADD CHECK (n > 0)`, "proved", `UPDATE orders SET id = 7000, n = 0 WHERE id = 2`},
		"in a new partition": {strings.Replace(partitioned, "DEFAULT", "FOR VALUES FROM (2000) TO (9000)", 1) + `; CREATE TABLE far (LIKE orders INCLUDING ALL); INSERT INTO far VALUES (-5, 0)`, `ALTER TABLE orders ADD CHECK (n > 0)`, "proved",
			`ALTER TABLE orders ATTACH PARTITION far FOR VALUES FROM (-9) TO (0)`},
		"parent's new key": {plain, keys, "proved", `UPDATE parents SET id = 9 WHERE id = 2`},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, c.setup)
			request := s.migrate(c.migration)
			request.LockLimitMiB = 0
			finish := s.stall(request, "merge."+c.point)
			s.onMain(c.write)
			result := finish()
			require.NoError(t, result.err)
			require.Len(t, result.Conflicts, 1)
			require.Regexp(t, "violate|could not create unique index", result.Conflicts[0].Detail)
			s.requireSwept()
		})
	}
}

// The index that was built lacks a row, so the merge builds another under its lock.
func TestAMergeThatLandsLeavesNoSpareIndex(t *testing.T) {
	s := newSite(t, plain)
	request := s.migrate(`CREATE INDEX by_code ON orders (code)`)
	request.LockLimitMiB = 0
	finish := s.stall(request, "merge.proved")
	s.onMain(`UPDATE orders SET code = repeat('long', 5000) WHERE id = 2`)
	require.True(t, finish().Landed)
	s.requireSwept()
	s.onMain(`CREATE EXTENSION IF NOT EXISTS amcheck SCHEMA public; SELECT bt_index_check('by_code', heapallindexed => true)`)
}

// With an index, the children of each parent that has gone are looked up. Without, the table would be read once for each.
func TestParentsThatGoNeedAnIndex(t *testing.T) {
	const migration = `DELETE FROM parents WHERE id = 4; ALTER TABLE orders ADD FOREIGN KEY (parent) REFERENCES parents`
	_, err := shared.Client.Merge(t.Context(), newSite(t, plain).migrate(migration))
	require.ErrorContains(t, err, "--lock-limit")

	s := newSite(t, plain+`; CREATE INDEX ON orders (parent)`)
	finish := s.stall(s.migrate(migration), "merge.proved")
	s.onMain(`DELETE FROM parents WHERE id = 2`)
	require.Contains(t, fmt.Sprint(finish().Conflicts), "violates foreign key")
	s.onMain(`INSERT INTO parents VALUES (2)`)
	s.land(s.migrate(migration))
}

// Main's rows would all have one value in the new column, and there is none to try it on.
func TestAnEmptiedLedgerProvesNothing(t *testing.T) {
	s := newSite(t, keyless+`; ALTER TABLE orders SET (autovacuum_enabled = false); DELETE FROM orders`)
	_, err := shared.Client.Merge(t.Context(), s.migrate(`ALTER TABLE orders ADD kind int DEFAULT 70 CHECK (kind < 10)`))
	require.ErrorContains(t, err, "--lock-limit")
}
