package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tinedb/tine/api"
)

// RunMerges merges branches that hold a standard rollout's writes, while writers change main.
// They are written in waves, and only the merging is timed. First the writers run alone for calm, as a yardstick.
func (b *Bench) RunMerges(ctx context.Context, pace Pace, calm time.Duration) (Rate, error) {
	result, before := Rate{Outcome: b.Outcome, Calls: pace.Count}, b.position()
	alone := new(Times)
	stopWriters := b.writeMain(ctx, alone)
	sleep(ctx, calm)
	stopWriters()
	for name, histogram := range alone.kinds.Range {
		b.Times.kinds.Store(fmt.Sprint(name, ", no merges"), histogram)
	}

	servers := measure(b.Servers)
	for left := pace.Count; left > 0 && ctx.Err() == nil && b.Err() == nil; {
		wave := make([]*session, min(left, len(b.lanes)))
		if len(wave) == 0 {
			return result, errors.New("this part has no lane to merge in; use fewer parts, or more data")
		}
		fmt.Fprintf(b.Progress, "Writing and merging %d branches of the %d left.\n", len(wave), left)
		left -= len(wave)
		Pace{Count: len(wave), Clients: 32}.Run(ctx, func(n int, _ time.Time) {
			var err error
			wave[n], err = b.writeWinner(ctx, <-b.lanes)
			b.fail(ctx, err)
		})
		wave = slices.DeleteFunc(wave, func(s *session) bool { return s == nil })

		stopWriters := b.writeMain(ctx, b.Times)
		over := pace.Over / time.Duration(pace.Count) * time.Duration(len(wave))
		result.Seconds += Pace{len(wave), over, pace.Clients}.Run(ctx, func(n int, due time.Time) { b.fail(ctx, b.merge(ctx, wave[n], due)) })
		stopWriters()
		for _, s := range wave {
			b.discard(ctx, s.name)
		}
	}
	result.Servers = measure(b.Servers).since(servers)
	b.fail(ctx, b.audit(ctx, before))
	return result, ctx.Err()
}

func (b *Bench) writeWinner(ctx context.Context, track int) (*session, error) {
	s, err := b.forkMain(ctx, time.Time{})
	if err != nil {
		return nil, err
	}
	defer s.close()
	s.lane = &lane{track: track, step: s.state.Cut[track] + 1}
	if err := s.writeAll(ctx); err != nil {
		b.discard(ctx, s.name)
		return nil, err
	}
	return s, nil
}

// merge lands a winner in main, and frees its lane.
func (b *Bench) merge(ctx context.Context, s *session, due time.Time) error {
	track := &b.tracks[s.lane.track]
	track.sent.Store(s.lane.step)
	reply, err := b.Client.Merge(context.WithoutCancel(ctx), api.MergeRequest{Branch: s.name, Into: "main"})
	if err != nil {
		return fmt.Errorf("%s: merge: %w", s.name, err)
	}
	if !reply.Landed {
		return errors.Join(mismatchf("%s wrote only keys that main left alone, yet its merge was refused", s.name), describe(reply.Conflicts))
	}
	b.Times.Add("merge", time.Since(due))
	track.reach(s.lane.step)
	b.lanes <- s.lane.track
	return nil
}

func describe(conflicts []api.Conflict) error {
	if len(conflicts) == 0 {
		return nil
	}
	c := conflicts[0]
	return fmt.Errorf("  the first of %d conflicts: %s in %s %s %s %s", len(conflicts), c.Kind, c.Store, c.Table, c.Key, c.Detail)
}
