package realdb

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
)

// A Vacuum is a worker of autovacuum in a real database. It runs the branch's own code, for the expressions of indexes and statistics.
type Vacuum struct {
	Database branch.RealID // not set for a passing copy, which is no branch's
	Age      time.Duration
	Memory   int64

	pid     uint32
	started string
}

// Vacuums returns those that are at work.
func (s *Server) Vacuums(ctx context.Context) (vacuums []Vacuum, _ error) {
	at, err := s.locate(ctx)
	if err != nil {
		return nil, err
	}
	var v Vacuum
	var name string
	var pids []uint32
	rows, _ := s.store.Lookout().Query(ctx, render("vacuums", nil), at.Prefix)
	_, err = pgx.ForEachRow(rows, []any{&v.pid, &v.started, &name, &v.Age}, func() error {
		v.Database = branch.RealID{}
		if id, ok := at.id(name); ok {
			v.Database = id
		}
		vacuums, pids = append(vacuums, v), append(pids, v.pid)
		return nil
	})
	if err != nil || vacuums == nil {
		return nil, err
	}
	held, err := s.store.Memory(ctx, pids...)
	for i, pid := range pids {
		vacuums[i].Memory = held[pid]
	}
	return vacuums, err
}

// EndVacuum stops a worker, if it is still at work.
func (s *Server) EndVacuum(ctx context.Context, v Vacuum) error {
	return s.signal(ctx, "pg_terminate_backend", v.pid, v.started)
}

// Quiet keeps autovacuum from analyzing a database until it is written again, by clearing the counts that autovacuum goes by.
func (s *Server) Quiet(ctx context.Context, id branch.RealID) error {
	at, err := s.locate(ctx)
	if err != nil {
		return err
	}
	return explain("clearing a real database's statistics", s.inside(ctx, at.name(id), `SELECT pg_catalog.pg_stat_reset()`))
}
