package follow

import (
	"context"
	"fmt"
	"math"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// One COPY keeps one core busy on each server. So a large table that no cut reads on the host yet is copied by several
// pairs of sessions, each taking ranges of its pages in one snapshot of its source.
//
// Only the turn's own session may change what the host has. The others fill a table in a schema of its own, the stage,
// which the turn then puts in place. Sessions that outlive their turn can spoil only a stage that nobody will use.

// streams is how many sessions on each server copy or index one table.
const streams = 8

// rangePages is the least that a stream takes at once. A table of one such range needs no stage.
var rangePages int64 = 2048

// A stage is the copy of one table's live rows, while it is made.
type stage struct {
	*turn
	*table
	from     *source
	schema   string
	snapshot string // exported by the source
	pages    int64  // of the table, or of its largest partition
}

// stageFor returns nil if the turn is to copy the rows itself.
func (t *turn) stageFor(ctx context.Context, from *source, table *table) (*stage, error) {
	if table.Lost || table.Materialized { // which that lock does not keep from being rewritten
		return nil, nil
	}
	s := &stage{turn: t, table: table, from: from}
	if err := from.conn.QueryRow(ctx, script(from.pages), table.ID).Scan(&s.pages, &s.snapshot); err != nil || s.pages <= rangePages {
		return nil, err
	}
	if err := t.host.QueryRow(ctx, `SELECT tine.set_stage($1)`, table.ID).Scan(&s.schema); err != nil || s.schema == "" {
		return nil, err
	}
	return s, nil
}

// fill copies the rows, and runs beside on the turn's own sessions meanwhile.
func (s *stage) fill(ctx context.Context, beside func(context.Context) error) error {
	group, filling := errgroup.WithContext(ctx)
	group.SetLimit(1 + streams)
	group.Go(func() error { return beside(filling) })
	step := max(rangePages, s.pages/(8*streams)) // more ranges than streams, since some pages are fuller than others
	for first := int64(0); first < s.pages; first += step {
		group.Go(func() error { return s.fillRange(filling, first, min(first+step, math.MaxUint32)) })
	}
	return group.Wait()
}

func (s *stage) fillRange(ctx context.Context, first, end int64) error {
	return using(ctx, s.from.pool, func(source *pgx.Conn) error {
		if _, err := source.Exec(ctx, fmt.Sprintf(`%s; SET TRANSACTION SNAPSHOT '%s'; %s`, s.from.begin, s.snapshot, unplanned)); err != nil {
			return err
		}
		err := using(ctx, s.Follower.host, func(host *pgx.Conn) error {
			from := render("copy live", cargo{s.table, s.from.dated, first, end})
			return pour(ctx, source, host, from, fmt.Sprintf("%s.t%d", s.schema, s.ID))
		})
		if err == nil {
			_, err = source.Exec(ctx, `COMMIT`)
		}
		return err
	})
}

// finish builds the indexes side by side, and puts the table in place in the turn's open transaction.
func (s *stage) finish(ctx context.Context) error {
	var names []string
	if err := s.host.QueryRow(ctx, `SELECT tine.stage_indexes($1)`, s.ID).Scan(&names); err != nil {
		return err
	}
	group, building := errgroup.WithContext(ctx)
	group.SetLimit(streams / 2) // each has workers of its own
	for _, name := range names {
		group.Go(func() error {
			_, err := s.Follower.host.Exec(building, `SELECT tine.index_stage($1, $2, $3)`, s.ID, s.schema, name)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err := s.host.Exec(ctx, `SELECT tine.adopt_stage($1, $2)`, s.ID, s.schema)
	return err
}
