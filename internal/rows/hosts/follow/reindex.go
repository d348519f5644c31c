package follow

// Dropping or building an index waits for whoever is using its table, and a merge may do that for minutes. So a turn tries only
// briefly. After that the table falls behind, and its indexes are changed beside the pulls.
//
// A table gets no rows while it has stale indexes, which main has dropped, since those might not hold them.

import "context"

func (t *table) unindexed() bool { return t.copied != nil && !t.indexed && !t.Sketch }

func (t *table) awaitsIndexes() bool { return len(t.Stale) > 0 || t.unindexed() }

// indexBriefly gives a table those that it lacks, or puts it behind.
func (t *turn) indexBriefly(ctx context.Context, id int64) error {
	var built bool
	if err := t.host.QueryRow(ctx, `SELECT tine.try_build_indexes($1, $2)`, id, largeTable).Scan(&built); err != nil || built {
		return err
	}
	return t.putBehind(ctx, []int64{id})
}

// reindex waits for the table's users.
func (t *turn) reindex(ctx context.Context, table *table) error {
	defer t.wake()
	_, err := t.host.Exec(ctx, `SELECT tine.reindex($1, $2, $3)`, table.ID, table.stamp, largeTable)
	return err
}
