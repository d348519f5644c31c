package manifest

import (
	"context"
	"log/slog"
	"time"
)

// Leading reports whether this node believes that it leads the manifest.
func (m *Manifest) Leading() bool {
	m.mu.RLock()
	group := m.group
	m.mu.RUnlock()
	if group == nil {
		return false
	}
	_, leading := group.Leading()
	return leading
}

// Duty runs a background job again and again, with a pause between rounds, on
// whichever node leads the manifest. Leadership only spares the cluster repeated
// work: a paused node resumes its round, so a round must be safe beside another.
func (m *Manifest) Duty(ctx context.Context, name string, pause time.Duration, round func(context.Context) error) {
	var last string
	for ctx.Err() == nil {
		rest := pause
		if !m.Leading() {
			rest = max(rest, TickInterval/2)
		} else if err := round(ctx); err == nil {
			last = ""
		} else if rest = max(rest, TickInterval/2); err.Error() != last && ctx.Err() == nil {
			last = err.Error()
			slog.Warn("background work failed and will be retried", "job", name, "error", err)
		}
		select {
		case <-time.After(rest):
		case <-ctx.Done():
		}
	}
}

// KeepTime advances the manifest's clock, and so expires branches, until ctx ends.
func (m *Manifest) KeepTime(ctx context.Context) {
	var seen time.Duration
	since := time.Now() // when the clock was first seen to read seen
	m.Duty(ctx, "clock", TickInterval, func(ctx context.Context) error {
		_, err := m.Do(ctx, Command{Tick: &Tick{From: seen, Elapsed: time.Since(since)}})
		m.Read(func(s *State) { seen, since = s.Clock, time.Now() })
		return err
	})
}
