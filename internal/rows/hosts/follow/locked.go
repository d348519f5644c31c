package follow

// Main's DDL may lock a table for hours, and that must hold up no other table. So a locked table that the host has to read falls behind.
//
// Its columns can be read from the catalogs all the same, and new forks need them to connect. The indexes of its side tables cannot,
// since PostgreSQL locks a table to spell those. A layout without them is a sketch. A table that has one stays behind, and is
// neither copied, hauled nor indexed, until a pull has read its layout again.

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
)

// findLocked returns those of some tables that cannot be read just now, and those of some others whose side tables cannot.
func findLocked(ctx context.Context, main *pgx.Conn, tables, sides []int64) (locked []int64, err error) {
	if len(tables)+len(sides) > 0 {
		err = main.QueryRow(ctx, script("main/locked"), tables, sides).Scan(&locked)
	}
	return locked, err
}

// following reports whether the host is going on from a snapshot as of which it had every table.
func (t *turn) following() bool { return t.pulled != nil && t.opened != nil }

func (set *tables) sketches() (ids []int64) {
	for _, table := range set.all {
		if table.Sketch {
			ids = append(ids, table.ID)
		}
	}
	return ids
}

// canFinishSketch reports whether main, and the host's merges, have let go of a table that has one.
func (t *turn) canFinishSketch(ctx context.Context) (bool, error) {
	sketches := t.tables.sketches()
	if unshaped := t.tables.unshaped(); unshaped != nil && t.following() {
		err := t.host.QueryRow(ctx, `SELECT ARRAY(SELECT id FROM unnest($1::int8[]) id WHERE id <> ALL ($2) OR NOT tine.in_long_use(id))`, sketches, unshaped).Scan(&sketches)
		if err != nil {
			return false, err
		}
	}
	locked, err := findLocked(ctx, t.main, nil, sketches)
	return len(locked) < len(sketches), err
}

// passOverLocked puts behind the tables that a pull must read and that main's DDL has locked, which may be for hours, and reports whether it has found a new one.
func (t *turn) passOverLocked(ctx context.Context) (more bool, _ error) {
	known := t.locked
	t.locked = nil
	if !t.following() {
		return false, nil
	}
	if t.main.PgConn().TxStatus() != 'I' {
		if _, err := t.main.Exec(ctx, `ROLLBACK`); err != nil {
			return false, err
		}
	}
	var searched []int64
	for id, table := range t.tables.copied {
		if !table.Announced {
			searched = append(searched, id)
		}
	}
	written := slices.AppendSeq(slices.Clone(t.hot), maps.Keys(t.behind))
	locked, err := findLocked(ctx, t.main, written, searched)
	if err != nil {
		return false, err
	}
	fresh := slices.DeleteFunc(slices.Clone(locked), func(id int64) bool { return t.behind[id] != nil || t.tables.copied[id] == nil })
	if err := t.putBehind(ctx, fresh); err != nil {
		return false, err
	}
	t.locked = locked
	t.hot = slices.DeleteFunc(t.hot, t.isLocked)
	return slices.ContainsFunc(locked, func(id int64) bool { return !slices.Contains(known, id) }), nil
}

func (t *turn) isLocked(id int64) bool { return slices.Contains(t.locked, id) }

// writtenSQL is tables.written, but for those that are locked.
func (t *turn) writtenSQL() string {
	if len(t.locked) == 0 {
		return t.tables.written
	}
	free := maps.Clone(t.tables.copied)
	maps.DeleteFunc(free, func(id int64, _ *table) bool { return t.isLocked(id) })
	return render("written", free)
}
