package router

import (
	"context"
	"errors"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/hosts/follow"
)

const (
	probeEvery = 500 * time.Millisecond
	// A host that leaves a probe unanswered for slowAfter is passed over, which costs nothing if it is only busy. Work that
	// waits for it is ended only after probeTimeout, since that work would be done again, and the probe would need a new login.
	slowAfter, probeTimeout = 3 * time.Second, 12 * time.Second
	// maxLag is how far a host may be behind main, and still be given new branches.
	maxLag = 3 * time.Second
	// stuckAfter is how long it may stay further behind before every node tries to help. A failover always leaves it behind.
	stuckAfter = 2 * time.Second
)

var (
	// newsLasts is how long Hear relies on an answer. A silent machine's clients take longer to give it up.
	// One that comes sooner may be served on the lodger, until the sweep moves its branch.
	newsLasts = fault.Wait("news", 3*probeEvery)
	// failoverWait is how long Hear waits for a host that is known to be down, and tellWait how long a probe waits for the manifest.
	failoverWait, tellWait = fault.Wait("failover", 4*time.Second), fault.Wait("failover", slowAfter)
)

// keepProbing asks a host how it is, while this node watches it or somebody waits in Hear, until ctx ends.
func (r *Router) keepProbing(ctx context.Context, s *server, host manifest.Host) {
	inStep := time.Now() // when it was last not seen to be stuck
	for asked := false; ctx.Err() == nil; {
		var status follow.Status
		var err error
		if asked || r.watches(host.ID) {
			status, err = r.probe(ctx, s)
		}
		if ctx.Err() != nil {
			return
		}
		s.note(host.Name, status, err)
		late := status.Lag >= maxLag
		if !late || status.Hauling || s.spared.Load() {
			inStep = time.Now()
		}
		if status.Timeline != 0 || err != nil {
			well := err == nil && status.Ready && time.Since(inStep) < stuckAfter
			if late && r.record(host.ID).State == manifest.Joining {
				well = false // it joins only once it has caught up
			}
			r.publish(ctx, manifest.HostHealth{ID: host.ID, Well: well, Strained: well && (late || r.Pressed.Load())})
		}
		if err != nil {
			retry.Sleep(ctx, reviewEvery) // however many ask
		}
		select {
		case <-s.asked:
			asked = true
		case <-time.After(probeEvery):
			asked = false
		case <-ctx.Done():
		}
	}
}

// probe returns once the manifest knows where the primary that has answered is.
func (r *Router) probe(ctx context.Context, s *server) (follow.Status, error) {
	id := s.Host()
	probing, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	slow := time.AfterFunc(slowAfter, func() { r.publish(probing, manifest.HostHealth{ID: id}) })
	status, err := retry.Hedge(probing, slowAfter, s.follower.Status) // after a partition, TCP can take seconds more to deliver the first
	slow.Stop()
	if err == nil && status.Timeline != r.record(id).Seat.Timeline {
		r.tell(ctx, manifest.Command{HostSeated: &manifest.HostSeated{ID: id, Timeline: status.Timeline, Machine: status.Machine}})
	}
	return status, err
}

// publish tells the manifest what the steward has found, if that is news.
func (r *Router) publish(ctx context.Context, found manifest.HostHealth) {
	host := r.record(found.ID)
	known := manifest.HostHealth{ID: host.ID, Well: host.State != manifest.Joining && !host.Unwell, Strained: host.Strained}
	if ctx.Err() == nil && r.isSteward(host.ID) && found != known {
		fault.Point("host.moving")
		r.tell(ctx, manifest.Command{HostHealth: &found})
	}
}

func (r *Router) tell(ctx context.Context, news manifest.Command) {
	ctx, cancel := context.WithTimeout(ctx, tellWait)
	defer cancel()
	_, _ = r.manifest.Do(ctx, news) // the next probe tries again
}

// Hear returns once this node has fresh news of a row host, so that its copy of the manifest knows of any failover.
// The first login after one can then go where its branch is bound, and spares the new primary a door's cold start.
func (r *Router) Hear(ctx context.Context, id branch.HostID) error {
	if id == branch.MainHost || r.inTeam(id) && !r.isSteward(id) { // it is in daily use here, and nothing probes it
		return nil
	}
	s, err := r.server(ctx, id)
	if err != nil || s.heardWithin(newsLasts) {
		return err
	}
	if told, err := r.hearSteward(ctx, s); told {
		return err
	}
	return r.hearHost(ctx, s)
}

// hearMethod returns the timeline that the steward's manifest has for a host, once that is fresh.
const hearMethod rpc.Method[branch.HostID, uint32] = "rows.hear"

func (r *Router) hearFor(ctx context.Context, id *branch.HostID) (*uint32, error) {
	s, err := r.server(ctx, *id)
	if err == nil {
		err = r.hearHost(ctx, s)
	}
	return new(r.record(*id).Seat.Timeline), err
}

// hearSteward reports whether another node could tell. If each asked the host itself, their logins would be the new primary's first work.
func (r *Router) hearSteward(ctx context.Context, s *server) (told bool, _ error) {
	id := s.Host()
	for steward := r.Steward(id); steward != "" && steward != r.cluster.Name(); steward = r.Steward(id) {
		client := r.cluster.Client(steward)
		if client == nil {
			break
		}
		asking, cancel := context.WithCancel(ctx)
		go func() {
			for retry.Sleep(asking, reviewEvery) && r.Steward(id) == steward {
			}
			cancel()
		}()
		timeline, err := hearMethod.Call(asking, client, &id)
		cancel()
		switch {
		case err == nil && (*timeline == r.record(id).Seat.Timeline || r.manifest.Sync(ctx) == nil):
			s.hear()
			return true, nil
		case ctx.Err() != nil, errors.Is(err, branch.ErrBusy), errors.Is(err, context.DeadlineExceeded): // the steward may see the deadline first
			return true, errUnheard(r.record(id))
		case r.Steward(id) == steward: // which may be the only node that cannot reach the host
			return false, nil
		}
	}
	return false, nil
}

func errUnheard(host manifest.Host) error {
	return branch.ErrBusy.Withf("row host %q has yet to answer; try again", host.Name)
}

func (r *Router) hearHost(ctx context.Context, s *server) error {
	for began := time.Now(); !s.heardWithin(newsLasts + time.Since(began)); {
		if _, down := s.health(); down != nil && time.Since(began) > failoverWait {
			if s.Lost() {
				return down
			}
			return nil // it answers with an error, which the caller will meet
		}
		select {
		case s.asked <- struct{}{}:
		default:
		}
		if !retry.Sleep(ctx, min(time.Millisecond+time.Since(began)/4, 25*time.Millisecond)) {
			return errUnheard(r.record(s.Host()))
		}
	}
	return nil
}
