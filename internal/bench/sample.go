package bench

import (
	"context"
	"sync"
	"time"

	"github.com/tinedb/tine/api"
)

// Sample is one moment of a long run.
type Sample struct {
	Seconds   float64           `json:"seconds"`
	Verified  int64             `json:"verified"`
	Live      int64             `json:"live"`
	Discarded int               `json:"awaiting_reclaim"`
	Held      []api.StoreStatus `json:"held"`
	Servers   Usage             `json:"servers"`
	Waits     *Times            `json:"waits"` // since the sample before
}

// sample keeps to the clock however slowly the cluster answers, so that the nth samples of all parts cover the same time.
func (r *rolloutRun) sample(ctx context.Context, samples *[]*Sample) (stop func()) {
	if r.SampleEvery == 0 {
		return func() {}
	}
	start := time.Now()
	r.Times.recent.Store(new(Times))
	running, cancel := context.WithCancel(ctx)
	var work sync.WaitGroup
	work.Go(func() {
		for due := start.Add(r.SampleEvery); sleep(running, time.Until(due)); due = due.Add(r.SampleEvery) {
			sample := &Sample{Seconds: time.Since(start).Seconds(), Verified: r.verified.Load(), Live: r.live.Load(), Waits: r.Times.recent.Swap(new(Times))}
			*samples = append(*samples, sample)
			if r.Part == 0 { // every part would see the same
				work.Go(func() {
					status, err := r.Client.Status(ctx)
					r.fail(ctx, err)
					sample.Discarded, sample.Held, sample.Servers = status.Discarded, status.Stores, measure(r.Servers)
				})
			}
		}
	})
	return func() { cancel(); work.Wait() }
}

// add takes in another part's sample of the same time.
func (s *Sample) add(other *Sample) {
	s.Verified, s.Live = s.Verified+other.Verified, s.Live+other.Live
	s.Waits.merge(other.Waits)
	if other.Held != nil {
		s.Discarded, s.Held, s.Servers = other.Discarded, other.Held, other.Servers
	}
}
