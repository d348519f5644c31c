package rowstore

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Diff lists at most limit each of the rows and parts of the schema that the
// plan's source changed since it left the target, and counts them all.
func (s *Store) Diff(ctx context.Context, plan *branch.Merge, limit int) ([]branch.Change, map[branch.Store]int, error) {
	counts := map[branch.Store]int{branch.Rows: 0}
	changes, err := s.diff(ctx, plan, limit, counts)
	return changes, counts, classify("comparing rows", err)
}

func (s *Store) diff(ctx context.Context, plan *branch.Merge, limit int, counts map[branch.Store]int) (changes []branch.Change, err error) {
	ours, err := s.catalogAt(ctx, lineageOf(plan.Source, plan.Layers[0]))
	if err != nil {
		return nil, err
	}
	base, err := s.catalogAt(ctx, lineageOf(plan.Target, plan.Base))
	if err != nil {
		return nil, err
	}
	if altered := ddl.Diff(base, ours); len(altered) > 0 {
		counts[branch.Schema] = len(altered)
		defer func() { changes = slices.Concat(altered[:min(len(altered), limit)], changes) }()
	}
	tables, err := s.written(ctx, plan, ours)
	if err != nil {
		return nil, err
	}
	for _, table := range tables {
		l := newLanding(plan, table, schema.Counterpart(base.Tables, table), tableAt{Table: table})
		l.Received = nil
		var (
			key           string
			before, after []byte
			count         int
		)
		result, _ := s.merges.Query(ctx, render("diff", l), max(limit-len(changes), 1))
		_, err := pgx.ForEachRow(result, []any{&key, &before, &after, &count}, func() error {
			change := branch.Change{Store: branch.Rows, Op: branch.Modified, Table: table.Display(), Key: key, Before: orNull(before), After: orNull(after)}
			if before == nil {
				change.Op = branch.Added
			} else if after == nil {
				change.Op = branch.Deleted
			}
			if len(changes) < limit {
				changes = append(changes, change)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		counts[branch.Rows] += count
	}
	return changes, nil
}

func orNull(document []byte) []byte {
	if document == nil {
		return []byte("null")
	}
	return document
}
