package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tinedb/tine/api"
)

const (
	// queueWindow is how many winners are on trial at once. Each trial takes a merge for every winner ahead of it.
	queueWindow = 16
	// maxOvertaken is how often a winner is checked again because a merge from outside its queue landed first.
	maxOvertaken = 5
	// trialLife ends the branches of a queue whose process has died.
	trialLife = 24 * time.Hour
)

// Check judges a trial: a fresh fork of the target that has taken the winner. It returns nil to let the winner land.
// It may write to the trial, which is thrown away, and is called again if what lies ahead of the winner changes.
type Check func(ctx context.Context, trial Branch) error

// Landing is what became of a winner.
type Landing struct {
	// MergeReply is of the merge that landed the winner, or that refused it for conflicts.
	api.MergeReply
	// Rejected is the error of the check that turned the winner away.
	Rejected error
	// Checks counts the times that the check began.
	Checks int
}

// Queue lands winners in one target, each only after a check has passed on the target with it.
//
// Checks overlap: a winner's trial also takes the winners ahead of it, on the guess that they will land.
// A verdict counts only if the guess proves right, and the landing is conditional on the target's log. So a
// winner lands on exactly the merges that it was checked with, whatever other queues or people merge.
// Direct writes to the target are not held up. Those since the trial's fork are unchecked, and conflict as in any merge.
type Queue struct {
	client *Client
	target string
	window chan struct{}

	// mu is held while a trial is made and while a winner lands, so that each
	// earlier winner is either in the fork or in waiting, and never between.
	mu      sync.Mutex
	waiting []*place
}

// place is one attempt of a winner.
type place struct {
	merge   api.MergeRequest // from the winner's snapshot
	guesses []guess
	settled chan struct{}
	landed  uint64 // the id of its merge, once settled; zero if it did not land
}

// guess is what a trial assumes of a winner ahead.
type guess struct {
	*place
	lands bool
}

// Queue returns a queue for a target, by default main. Share one among all who merge there.
func (c *Client) Queue(target string) *Queue {
	return &Queue{client: c, target: cmp.Or(target, "main"), window: make(chan struct{}, queueWindow)}
}

// Land takes a snapshot of winner.Branch, checks it, and merges it with winner's options. Neither
// a conflict nor a failed check is an error. It returns ErrOvertaken if other merges keep landing first.
func (q *Queue) Land(ctx context.Context, winner api.MergeRequest, check Check) (landing Landing, err error) {
	if winner.Into != "" && winner.Into != q.target || winner.DryRun || winner.AfterMerge != nil || winner.RequestID != "" {
		return landing, ErrInvalid.Withf("a queue sets a merge's target, order and request id, and makes no dry run")
	}
	name := winner.Branch
	frozen, err := q.fork(ctx, name, true)
	if err != nil {
		return landing, err
	}
	defer q.discard(ctx, frozen)
	winner.Branch, winner.Into, winner.Labels = frozen.Name, q.target, maps.Clone(winner.Labels)
	if winner.Labels == nil {
		winner.Labels = map[string]string{}
	}
	winner.Labels["winner"] = name

	select {
	case q.window <- struct{}{}:
		defer func() { <-q.window }()
	case <-ctx.Done():
		return landing, ctx.Err()
	}
	for overtaken := 0; ; {
		final, err := q.attempt(ctx, winner, check, &landing)
		if errors.Is(err, ErrOvertaken) && overtaken < maxOvertaken {
			overtaken++
		} else if final || err != nil {
			landing.Branch, landing.Into = name, q.target
			return landing, err
		}
	}
}

// attempt reports false if its trial rested on a wrong guess.
func (q *Queue) attempt(ctx context.Context, winner api.MergeRequest, check Check, landing *Landing) (final bool, err error) {
	own := &place{merge: winner, settled: make(chan struct{})}
	defer q.leave(own)
	t, err := q.makeTrial(ctx, own)
	if err != nil {
		return false, err
	}
	landing.MergeReply, landing.Rejected = t.took, nil

	checking, wrongGuess := context.WithCancel(ctx)
	defer wrongGuess()
	foreseen := make(chan bool, 1)
	go func() {
		right := t.await(checking)
		if !right {
			wrongGuess()
		}
		foreseen <- right
	}()
	if t.took.Landed {
		landing.Checks++
		landing.Rejected = check(checking, t.Branch)
	}
	q.discard(ctx, t.Branch)
	if ctx.Err() != nil { // which is no verdict on the winner
		landing.MergeReply, landing.Rejected = api.MergeReply{}, nil
		return false, ctx.Err()
	}
	passed := t.took.Landed && landing.Rejected == nil
	if !passed {
		q.leave(own) // those behind need not wait to learn that
		landing.MergeReply = api.MergeReply{Conflicts: t.took.Conflicts}
	}
	if !<-foreseen {
		landing.MergeReply, landing.Rejected = api.MergeReply{}, nil
		return false, ctx.Err()
	}
	if passed {
		landing.MergeReply, err = q.land(ctx, own, t.after())
	}
	return true, err
}

// trial is a fork of the target that has taken the winners ahead, and been offered one more.
type trial struct {
	Branch
	base    uint64 // the target's last merge before the fork
	guesses []guess
	took    api.MergeReply
}

// makeTrial starts again, without it, if the merge of a winner ahead fails. That may have landed all the same, and its failure is its own to report.
func (q *Queue) makeTrial(ctx context.Context, own *place) (trial, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for omitted := []*place{}; ; {
		t, failed, err := q.tryTrial(ctx, own, omitted)
		if failed == nil || failed == own || ctx.Err() != nil {
			return t, err
		}
		omitted = append(omitted, failed)
	}
}

func (q *Queue) tryTrial(ctx context.Context, own *place, omitted []*place) (t trial, failed *place, err error) {
	log, err := q.client.Log(ctx, api.LogRequest{Branch: q.target, Limit: 1})
	if err != nil {
		return t, nil, err
	}
	t.base = log.Last
	t.Branch, err = q.fork(ctx, q.target, false)
	if err != nil {
		return t, nil, err
	}
	for _, p := range slices.Concat(q.waiting, []*place{own}) {
		if slices.Contains(omitted, p) {
			t.guesses = append(t.guesses, guess{p, false})
			continue
		}
		merge := p.merge
		merge.Into, merge.KeepSeconds = t.Name, new(0.0)
		t.took, err = q.offer(ctx, merge)
		if err != nil {
			q.discard(ctx, t.Branch)
			return t, p, err
		}
		if p != own {
			t.guesses = append(t.guesses, guess{p, t.took.Landed})
		}
	}
	if t.took.Landed {
		own.guesses = t.guesses
		q.waiting = append(q.waiting, own)
	}
	return t, nil, nil
}

// offer merges into a trial. Only main can run a constraint trigger again, or refresh a view from the merged rows, so those are left to the landing.
func (q *Queue) offer(ctx context.Context, merge api.MergeRequest) (api.MergeReply, error) {
	took, err := q.client.Merge(ctx, merge)
	var waived []api.Choice
	for _, c := range took.Conflicts {
		if c.Store == "rows" && c.Kind == "constraint" && strings.HasPrefix(c.Key, "trigger ") || c.Store == "schema" && strings.HasPrefix(c.Key, "rows of view ") {
			waived = append(waived, api.Choice{Conflict: c.ID, Take: "ours"})
		}
	}
	if err != nil || waived == nil {
		return took, err
	}
	merge.Choices = slices.Concat(merge.Choices, waived)
	return q.client.Merge(ctx, merge)
}

// await reports whether every guess was right. It returns as soon as one is not.
func (t trial) await(ctx context.Context) bool {
	verdicts := make(chan bool, len(t.guesses))
	for _, g := range t.guesses {
		go func() {
			select {
			case <-g.settled:
				verdicts <- (g.landed != 0) == g.lands
			case <-ctx.Done():
				verdicts <- false
			}
		}()
	}
	for range t.guesses {
		if !<-verdicts {
			return false
		}
	}
	return true
}

// after returns what the target's last merge must be, once the guesses have proved right.
func (t trial) after() uint64 {
	for _, g := range slices.Backward(t.guesses) {
		if g.lands {
			return g.landed
		}
	}
	return t.base
}

func (q *Queue) land(ctx context.Context, own *place, after uint64) (api.MergeReply, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	merge := own.merge
	merge.AfterMerge = &after
	reply, err := q.client.Merge(ctx, merge)
	own.landed = reply.ID
	q.settle(own)
	return reply, err
}

func (q *Queue) leave(own *place) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.settle(own)
}

// settle also takes out everyone who guessed wrongly of own. Were they left to notice by
// themselves, new trials would rest on them meanwhile, and all could be retried for ever.
func (q *Queue) settle(own *place) {
	i := slices.Index(q.waiting, own)
	if i < 0 {
		return
	}
	q.waiting = slices.Delete(q.waiting, i, i+1)
	close(own.settled)
	for _, behind := range slices.Clone(q.waiting) {
		if slices.Contains(behind.guesses, guess{own, own.landed == 0}) {
			q.settle(behind)
		}
	}
}

func (q *Queue) fork(ctx context.Context, from string, snapshot bool) (Branch, error) {
	role := "trial"
	if snapshot {
		role = "winner"
	}
	forks, err := q.client.Branches(ctx, api.ForkRequest{
		Name: role + "-" + rand.Text()[:12], From: from, Snapshot: snapshot, TTLSeconds: trialLife.Seconds(), FitTTL: true, Labels: map[string]string{"queue": q.target},
	})
	if err != nil {
		return Branch{}, err
	}
	return forks[0], nil
}

// discard leaves a failure to the branch's time to live.
func (q *Queue) discard(ctx context.Context, b Branch) {
	_ = q.client.Discard(context.WithoutCancel(ctx), api.DiscardRequest{Branches: []string{b.Name}})
}
