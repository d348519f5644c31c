package bench

import (
	"context"
	"time"

	"github.com/tinedb/tine/api"
)

// Sample is one moment of a long run.
type Sample struct {
	Seconds   float64           `json:"seconds"`
	Verified  int64             `json:"verified"`
	Discarded int               `json:"awaiting_reclaim"`
	Held      []api.StoreStatus `json:"held"`
	Servers   Usage             `json:"servers"`
	Waits     []Wait            `json:"waits"` // since the sample before
}

func (r *rolloutRun) sample(ctx context.Context, samples *[]Sample) (stop func()) {
	if r.SampleEvery == 0 {
		return func() {}
	}
	start := time.Now()
	r.recent.Store(new(Times))
	return every(r.SampleEvery, func() {
		status, err := r.Client.Status(ctx)
		r.fail(ctx, err)
		*samples = append(*samples, Sample{
			Seconds: time.Since(start).Seconds(), Verified: r.verified.Load(), Discarded: status.Discarded,
			Held: status.Stores, Servers: measure(r.Servers), Waits: r.recent.Swap(new(Times)).Waits(),
		})
	})
}
