package rowstore

import (
	"context"
	"log/slog"
	"time"
)

// giveWay ends branch transactions that hold up main's DDL. One idle branch
// would otherwise block the DDL, and everyone who queues behind it.
func (s *Store) giveWay(ctx context.Context, watches func() bool) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if watches != nil && !watches() {
			continue
		}
		ended, err := s.decisions.Exec(ctx, script("give_way"))
		if err == nil && ended.RowsAffected() > 0 {
			slog.Info("ended branch transactions that held up a schema change on main", "count", ended.RowsAffected())
		}
	}
}
