package ddl

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Reserve sees to it that the scratch database which the next schema change will take exists, and has a connection for another minute.
func (p *Planner) Reserve(ctx context.Context) error {
	if len(p.scratches.turns) > 0 { // a change is under way, and will leave one
		return nil
	}
	s, err := p.scratches.take(ctx, func(*scratch) int { return 0 })
	if err != nil {
		return err
	}
	defer func() { p.scratches.put(s, errors.Is(err, errBusy)) }()
	switch {
	case s.conn != nil:
	case s.pool != nil && s.pool.Stat().IdleConns() > 0:
		err = s.pool.Ping(ctx)
	default:
		var around *surroundings
		if around, err = p.surroundings(ctx, true); err == nil {
			err = p.begin(ctx, s, loan{selection: &selection{Catalog: &schema.Catalog{}, everySchema: []*schema.Namespace{{Name: "public"}}}, around: around}, false)
			s.release()
		}
	}
	return err
}
