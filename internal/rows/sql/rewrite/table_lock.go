package rewrite

import (
	"context"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// The modes in which statements lock their tables, as tine_run.lock_table numbers them.
const (
	AccessShare     = 1
	RowShare        = 2
	RowExclusive    = 3
	accessExclusive = 8
)

// TableLock is one mode of a table's lock.
type TableLock struct {
	Table int64 `json:"tbl"`
	Mode  int   `json:"mode"`
}

func (t *Translation) noteLock(table *schema.Table, mode int) {
	if lock := (TableLock{table.ID, mode}); !slices.Contains(t.result.Locks, lock) {
		t.result.Locks = append(t.result.Locks, lock)
	}
}

// changedTables returns the tables that a change drops, renames, rewrites, or gives other columns. Even ACCESS SHARE keeps that out.
// It only touches those that it describes otherwise, and those to which a foreign key comes or ceases to refer.
func changedTables(before, after *schema.Catalog) (altered, touched []int64) {
	kept, referrers := make(map[int64]*schema.Table, len(after.Tables)), map[schema.Name]int{}
	count := func(table *schema.Table, sign int) {
		for _, key := range table.ForeignKeys {
			referrers[key.Parent] += sign
		}
	}
	for _, table := range after.Tables {
		kept[table.ID] = table
		count(table, 1)
	}
	for _, table := range before.Tables {
		count(table, -1)
	}
	for _, was := range before.Tables {
		if now := kept[was.ID]; now != was && (now == nil || now.Name != was.Name || !slices.EqualFunc(now.Columns, was.Columns, sameColumn)) {
			altered = append(altered, was.ID)
		} else if !reflect.DeepEqual(now, was) || referrers[was.Name] != 0 {
			touched = append(touched, was.ID)
		}
	}
	return altered, touched
}

// sameColumn compares what ALTER TABLE sets. A comment is no part of that, nor is how Tine describes and stores the column.
func sameColumn(a, b schema.Column) bool {
	return a.Name == b.Name && a.Field == b.Field && a.Type == b.Type && a.Collation == b.Collation && a.Converted == b.Converted &&
		a.NotNull == b.NotNull && a.Default == b.Default && a.Generated == b.Generated && a.Identity == b.Identity
}

// LockArgs spells the tables and the modes of some locks, as two arrays.
func LockArgs(locks []TableLock) (tables, modes string) {
	var ids, numbers []string
	for _, lock := range locks {
		ids, numbers = append(ids, strconv.FormatInt(lock.Table, 10)), append(numbers, strconv.Itoa(lock.Mode))
	}
	return "{" + strings.Join(ids, ",") + "}", "{" + strings.Join(numbers, ",") + "}"
}

// NeedsEntry reports whether EnterSQL must precede the statement. Its gates are conditions, which a plan need not come to.
func (s *Statement) NeedsEntry() bool {
	return (s.readsTable || len(s.Locks) > 0) && (!s.gated || s.readsCatalog) && (!s.Direct || !s.OneRow)
}

// EnterArgs returns those of EnterSQL. A statement that cannot be repeated may overlook what has been added to the schema, unless it could tell.
func (b *Branch) EnterArgs(s *Statement, repeatable bool) []string {
	locks := s.Locks
	if b.view.ReadOnly { // it may still prepare a write
		locks = slices.DeleteFunc(slices.Clone(locks), func(lock TableLock) bool { return lock.Mode != AccessShare })
	}
	tables, modes := LockArgs(locks)
	return []string{b.lineage.Branch, b.generation, strconv.FormatInt(b.lineage.Discards, 10), tables, modes, strconv.FormatBool(!repeatable && !s.Calls && !s.readsCatalog)}
}

// CheckLocked fails if a table was replaced or dropped while the transaction waited to lock it. That lock then keeps nobody out.
func (b *Branch) CheckLocked(ctx context.Context, locks []TableLock) error {
	catalog, err := b.committed(ctx)
	if err != nil {
		return err
	}
	for _, lock := range locks {
		if !slices.ContainsFunc(catalog.Tables, func(t *schema.Table) bool { return t.ID == lock.Table }) {
			return sqlstate.Errorf(sqlstate.Serialization, "could not serialize access due to a concurrent change of the schema")
		}
	}
	return nil
}

// AllTables spells the branch's tables as an array, unless the session's schema is no longer current.
func (b *Branch) AllTables(ctx context.Context) (tables string, current bool, err error) {
	generation, _, err := b.rewriter.runtime.Generation(ctx, b.view.Branch)
	if err != nil || generation != b.generation {
		return "", false, err
	}
	return tableIDs(b.catalog.Tables), true, nil
}

func tableIDs(tables []*schema.Table) string {
	ids := make([]string, len(tables))
	for i, table := range tables {
		ids[i] = strconv.FormatInt(table.ID, 10)
	}
	return "{" + strings.Join(ids, ",") + "}"
}

// The statements by which a transaction begins again, and keeps its tables locked. See runtime_table_locks.sql in package views.
const (
	// PromptSnapshotSQL needs the context. It gives the transaction's snapshot and its uses of sequences, unless it has waited for a table or met a later schema.
	PromptSnapshotSQL = "SELECT pg_catalog.pg_current_snapshot(), tine_run.uses_seen() WHERE pg_catalog.concat(tine_run.recall('tine.waited'), tine_run.recall('tine.ahead')) OPERATOR(pg_catalog.=) ''"
	// HasAllWritesSQL takes a branch, the array of AllTables, that snapshot, a budget and those uses. It needs Tine's own rights.
	HasAllWritesSQL = "SELECT tine_run.has_all_writes($1, $2::text::int8[], $3::text::pg_snapshot, $4) AND coalesce(sum(at), 0)::text = $5 FROM tine.uses WHERE branch = $1::int8"
	// HoistSQL takes a branch and LockArgs.
	HoistSQL = "SELECT tine_run.hoist($1, $2, $3)"
	// RetakeSQL takes the same, and the result of HoistSQL.
	RetakeSQL = "SELECT tine_run.retake($1, $2, $3, $4)"
	// UnhoistSQL takes that result.
	UnhoistSQL = "SELECT tine_run.unhoist($1)"
)
