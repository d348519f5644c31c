package manifest

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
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
	m.repeat(ctx, m.Leading, name, pause, round)
}

// failingFor is how long a job must fail before Failing names it.
const failingFor = 20 * time.Second

// Failing names this node's jobs that keep failing. Its log says why.
func (m *Manifest) Failing() (jobs []string) {
	for name, since := range m.failing.Range {
		if time.Since(since.(time.Time)) > failingFor {
			jobs = append(jobs, name.(string))
		}
	}
	slices.Sort(jobs)
	return jobs
}

func (m *Manifest) repeat(ctx context.Context, due func() bool, name string, pause time.Duration, round func(context.Context) error) {
	defer m.failing.Delete(name)
	var last string
	for ctx.Err() == nil {
		rest := pause
		if !due() {
			rest = max(rest, TickInterval/2)
			m.failing.Delete(name)
		} else if err := round(ctx); err == nil {
			last = ""
			m.failing.Delete(name)
		} else {
			m.failing.LoadOrStore(name, time.Now())
			rest = max(rest, TickInterval/2)
			if err.Error() != last && ctx.Err() == nil {
				last = err.Error()
				slog.Warn("background work failed and will be retried", "job", name, "error", err)
			}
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

// ServerDuty is Duty for main's server. For a row host, the job falls to this node until ctx ends.
func (m *Manifest) ServerDuty(ctx context.Context, host branch.HostID, name string, pause time.Duration, round func(context.Context) error) {
	if host == branch.MainHost {
		m.Duty(ctx, name, pause, round)
	} else {
		m.repeat(ctx, func() bool { return true }, fmt.Sprintf("%s on row host %d", name, host), pause, round)
	}
}

// EachHost runs attend for each row host for as long as wanted is true of it and it keeps its URL, until ctx ends.
func (m *Manifest) EachHost(ctx context.Context, wanted func(Host) bool, attend func(context.Context, Host)) {
	type identity struct {
		id  branch.HostID
		url string
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	running := map[identity]context.CancelFunc{}
	for m.Await(ctx, func(s *State) bool { return s.LastHost != branch.MainHost }) == nil {
		var hosts []Host
		m.Read(func(s *State) { hosts = s.Hosts() })
		before := running
		running = make(map[identity]context.CancelFunc, len(before))
		for _, host := range slices.DeleteFunc(hosts, func(host Host) bool { return !wanted(host) }) {
			key := identity{host.ID, host.URL}
			running[key] = before[key]
			if running[key] == nil {
				call, end := context.WithCancel(ctx)
				running[key] = end
				calls.Go(func() { attend(call, host) })
			}
			delete(before, key)
		}
		for _, end := range before {
			end()
		}
		if !retry.Sleep(ctx, TickInterval/5) {
			return
		}
	}
}
