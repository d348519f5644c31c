package rowstore

import (
	"context"
	"log/slog"
	"time"

	"github.com/tinedb/tine/internal/rows/ask"
)

// giveWay ends branch transactions that hold up main's DDL. One idle branch
// would otherwise block the DDL, and everyone who queues behind it.
func (s *Store) giveWay(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if !s.watches() {
			continue
		}
		ended, err := ask.All[bool](ctx, s.decisions, script("give_way")) // Exec would have it planned every time
		if err == nil && len(ended) > 0 {
			slog.Info("ended branch transactions that held up a schema change on main", "count", len(ended))
		}
	}
}
