package land

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A merge locks the tables that it alters against readers too, until its verdict. So whatever reads all of a large table comes first.
//
// The first try makes the checks that need no lock, so that a merge with conflicts builds nothing. It weighs the work, and builds
// the indexes concurrently (prepared.go). The next try proves the constraints by queries (proofs.go), takes the locks, lands the rows, checks
// those that have changed since the proofs, and adopts both. Whatever fails on that way is work for the lock after all, and is weighed again.

const (
	// worthPreparing is the size of a table that takes longer to read than a second try does.
	worthPreparing = 4 << 20
	// rowBytes is what a row that lands counts for. It takes about as long as indexing so much of a table.
	rowBytes = 1 << 10
	// changeBytes is what a change of schema counts for, beyond the first freeChanges. Tine follows each, however small its table.
	changeBytes, freeChanges = 2 << 20, 16
	// copyWeight is how much longer it takes to copy a table to its history than to index it.
	copyWeight = 6
	// historyBytes is what a row of a converted table's history counts for, beyond the first freeHistory. Its new side tables inherit the keys.
	historyBytes, freeHistory = 256, 50_000
	// lockTries is how often a merge asks for its locks before it gives up what it has built.
	lockTries = 10
)

// online is what a merge's tries have learned of its preparations. Each goes by its statement.
type online struct {
	generation string // of main's schema, for which ahead was planned
	ahead      []*ddl.Preparation
	unfit      map[string]bool
	proofs     map[string][]*proof // of this try
	lockWaits  int
}

// giveUp has the next try count a preparation as locked work.
func (o *online) giveUp(p *ddl.Preparation) error {
	if o.unfit == nil {
		o.unfit = map[string]bool{}
	}
	o.unfit[p.Statement], o.generation, o.ahead = true, "", nil
	return errAgain
}

// limitLocking refuses a merge that would hold main's tables for too much work. It returns errAgain once it has made preparations for the next try.
func (st *staging) limitLocking(ctx context.Context, m *ddl.Merge, merged *schema.Catalog) error {
	whole := func(t *schema.Table) bool { _, whole := st.whole[t.Serial()]; return whole }
	var ahead []*ddl.Preparation
	var locked int64
	var work []string
	locks := len(st.altered(m.Changes)) > 0
	if locks && st.Changes > 0 {
		locked, work = int64(st.Changes)*rowBytes, []string{fmt.Sprintf("landing %d rows", st.Changes)}
	}
	if locks && len(m.Changes) > freeChanges {
		locked, work = locked+int64(len(m.Changes)-freeChanges)*changeBytes, append(work, fmt.Sprintf("making %d changes", len(m.Changes)))
	}
	for _, chore := range ddl.Chores(st.found, merged, whole, m.Refreshed(merged, st.refilled)) {
		size, err := st.weigh(ctx, chore)
		if err != nil {
			return err
		}
		if rows, err := st.inheritedHistory(ctx, chore, merged); err != nil {
			return err
		} else if rows > freeHistory {
			locked += (rows - freeHistory) * historyBytes
			work = append(work, fmt.Sprintf("%s: passing on %d rows of history", chore.Relation.Display(), rows))
		}
		if can, err := st.canPrepare(ctx, chore.Ahead, size); err != nil {
			return err
		} else if !can {
			locked += size
			if size >= 1<<20 {
				work = append(work, fmt.Sprintf("%s: %s, %d MiB", chore.Relation.Display(), chore.What, size>>20))
			}
		} else if st.plan.ID != 0 || chore.Ahead.Index == nil { // a dry run leaves nothing behind, and so builds under its brief lock
			ahead = append(ahead, chore.Ahead)
		}
	}
	if limit, needed := cmp.Or(st.plan.Options.LockLimitMiB, branch.DefaultLockLimitMiB), (locked+1<<20-1)>>20; needed > limit {
		return branch.ErrUnsupported.Withf("this merge would stop the readers and writers of main's tables for %d MiB of work, and the limit is %d (%s); "+
			"merge new columns and rows ahead of their indexes, make the change on main, or allow it with --lock-limit %[1]d", needed, limit, strings.Join(work, "; "))
	}
	same := func(a, b *ddl.Preparation) bool { return a.Statement == b.Statement }
	if len(ahead) == 0 || st.online.generation == st.found.Generation && slices.EqualFunc(ahead, st.online.ahead, same) {
		st.online.ahead = ahead
		return nil
	}
	st.online.generation, st.online.ahead = st.found.Generation, ahead
	return cmp.Or(st.buildIndexes(ctx), errAgain)
}

// weigh returns what a chore counts for, unless it is prepared.
func (tx *transaction) weigh(ctx context.Context, chore ddl.Chore) (int64, error) {
	var size int64
	var copiedAhead bool
	err := tx.conn.QueryRow(ctx, `SELECT coalesce(sum(pg_table_size(leaf)), pg_table_size($1::text::regclass))::int8,
		EXISTS (SELECT FROM tine.tables t WHERE relation = $1::text::regclass AND tine.can_copy_ahead(t))
		FROM unnest(tine.leaves($1::text::regclass)) leaf`, chore.Relation.SQL()).Scan(&size, &copiedAhead)
	switch {
	case chore.Copy == ddl.MayCopyAhead && copiedAhead:
		return 0, err
	case chore.Copy != ddl.NoCopy:
		return size * copyWeight, err
	}
	return size, err
}

// inheritedHistory returns about how many rows of history and origins a chore passes on to a table's new side tables. See tine.succeed.
func (st *staging) inheritedHistory(ctx context.Context, chore ddl.Chore, merged *schema.Catalog) (int64, error) {
	table := st.found.Table(chore.Relation)
	if chore.Copy != ddl.MayCopyAhead || table == nil || len(table.Key) == 0 || schema.Counterpart(merged.Tables, table) == nil {
		return 0, nil
	}
	const counted = 1_000_000 // beyond which the statistics will do
	return ask.One[int64](ctx, st.conn, `SELECT sum(CASE WHEN n < $2 THEN n ELSE greatest(n, pg_stat_get_live_tuples(side::regclass)) END)::int8
		FROM unnest($1::text[]) side, CAST(tine.glance(format('SELECT count(*) FROM (SELECT FROM %s LIMIT %s) r', side, $2::int8)) AS int8) n`,
		[]string{table.History(), table.Origins()}, counted)
}

func (tx *transaction) canPrepare(ctx context.Context, p *ddl.Preparation, size int64) (bool, error) {
	if p == nil || size < worthPreparing || tx.online.unfit[p.Statement] {
		return false, nil
	}
	if p.Proves() {
		if may, err := ask.One[bool](ctx, tx.conn, `SELECT NOT tine.managed()`); err != nil || !may {
			return false, err
		}
	}
	return ddl.Plannable(ctx, tx.conn, tx.found, p.Computes)
}

// keepPrepared makes another try of a wait for a lock that has timed out. Another attempt would have to build the indexes again.
func (tx *transaction) keepPrepared(err error) error {
	if sqlstate.Of(err) != sqlstate.LockNotAvailable || len(tx.online.ahead) == 0 || tx.plan.ID == 0 || tx.online.lockWaits == lockTries {
		return err
	}
	tx.online.lockWaits++
	time.Sleep(time.Second) // for those who queued behind it
	return errAgain
}

// finish runs the statements that follow the rows, and adopts what has been prepared in place of theirs.
func (tx *transaction) finish(ctx context.Context, owner string, statements []string) error {
	for {
		var p *ddl.Preparation
		i := slices.IndexFunc(statements, func(statement string) bool {
			j := slices.IndexFunc(tx.online.ahead, func(p *ddl.Preparation) bool { return p.Statement == statement })
			if j >= 0 {
				p = tx.online.ahead[j]
			}
			return j >= 0
		})
		if i < 0 {
			return tx.change(ctx, owner, statements)
		}
		if err := tx.change(ctx, owner, statements[:i]); err != nil {
			return err
		}
		adopt := tx.adoptConstraint
		if p.Index != nil {
			adopt = tx.adoptIndex
		}
		if err := adopt(ctx, owner, p); err != nil {
			return err
		}
		statements = statements[i+1:]
	}
}
