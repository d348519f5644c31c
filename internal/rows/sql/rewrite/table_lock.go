package rewrite

import (
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// The modes in which statements lock their tables, as tine_run.lock_table numbers them.
const (
	AccessShare  = 1
	RowShare     = 2
	RowExclusive = 3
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
