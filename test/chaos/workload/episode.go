package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptrace"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	h "github.com/tinedb/tine/test/chaos/history"
)

// episode records the work on one area.
type episode struct {
	*run
	area    string
	nested  bool   // each file lies in directories of its own, which come and go with it
	joined  bool   // a store's cells are the columns of one row, or the lines of one file or object
	ruled   bool   // its rows are in the table that has constraints, and a column that draws from a sequence
	image   string // the large file whose pages are the files' cells, once there is one
	written atomic.Int32
	homes   sync.Map // the row hosts that its branches have had
	named   atomic.Int32
	later   sync.WaitGroup // what goes on after the episode has given up its turn

	mu      sync.Mutex
	seeds   *rand.Rand
	history h.Episode
	ended   map[string]bool
	logs    map[string][]uint64 // the ids of the merges with a base that each branch took
}

func (e *episode) open(b client.Branch) *session {
	e.mu.Lock()
	defer e.mu.Unlock()
	random := rand.New(rand.NewPCG(e.seeds.Uint64(), 0))
	return &session{
		episode: e, branch: b, rand: random, patience: e.Patience, turn: random.IntN(len(b.Doors.SQL)),
		timeout: []time.Duration{shortestAttempt, shortestAttempt, longestAttempt}[random.IntN(3)],
		direct:  b.Name == h.Main && random.IntN(3) == 0,
	}
}

// record times one request. Unless send has said otherwise, an error leaves the outcome unknown.
func (e *episode) record(op *h.Op, send func() error) error {
	call := e.Log.Now()
	err := send()
	op.Call, op.Return = call, e.Log.Now()
	if err != nil {
		op.Note = err.Error()
	}
	if op.Outcome == "" {
		op.Outcome = h.Done
		if err != nil {
			op.Outcome = h.Unknown
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.history.Ops = append(e.history.Ops, *op)
	return err
}

func (e *episode) abandon(branch string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !slices.Contains(e.history.Abandoned, branch) {
		e.history.Abandoned = append(e.history.Abandoned, branch)
	}
}

// must notes the failure of something that no fault excuses.
func (e *episode) must(what string, err error) bool {
	if err != nil && e.life.Err() == nil {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.history.Lost = append(e.history.Lost, fmt.Sprintf("%s: %v", what, err))
	}
	return err == nil
}

func (e *episode) discarded(branch string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.ended[branch]
}

// inDoubt reports whether a change to the branch may still be on its way.
func (e *episode) inDoubt(branch string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.ContainsFunc(e.history.Ops, func(op h.Op) bool {
		return op.Branch == branch && op.Outcome == h.Unknown && op.Kind != h.Read && op.Kind != h.Append && op.Kind != h.Tail
	})
}

// passing are the refusals whose cause may go away.
var passing = []error{client.ErrOwned, client.ErrLimit, client.ErrUnsupported, client.ErrReadOnly, client.ErrInvalid}

// control repeats a call under one request id until it has an answer, and records it as one operation.
// A refusal is its id's outcome, so the next try has another.
func (e *episode) control(op *h.Op, call func(ctx context.Context, id string) error) error {
	op.Door = "control"
	id := fmt.Sprint(e.area, "#", e.named.Add(1))
	var sent atomic.Int32
	ctx := httptrace.WithClientTrace(e.life, &httptrace.ClientTrace{WroteHeaders: func() { sent.Add(1) }})
	err := e.record(op, func() error {
		err := e.insist(ctx, func(ctx context.Context) error {
			err := call(ctx, id)
			op.Gone = errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDiscarded)
			if op.Gone {
				op.Outcome = h.Failed
				return nil
			}
			if err != nil {
				op.Note = err.Error()
			}
			if slices.ContainsFunc(passing, func(kind error) bool { return errors.Is(err, kind) }) {
				id += "+"
			}
			return err
		})
		op.Sent = int(sent.Load())
		return err
	})
	if op.Return-op.Call > e.Patience {
		e.abandon(op.Other)
	}
	if e.must(fmt.Sprint(op.Kind, " ", op.Branch), err) && op.Gone {
		return errGone
	}
	return err
}

// fork returns a session of the new branch that has read all of it.
func (e *episode) fork(from client.Branch, snapshot bool) (*session, error) {
	op := h.Op{Kind: h.Fork, Branch: from.Name, Other: fmt.Sprint(e.area, "/b", e.named.Add(1))}
	request := api.ForkRequest{Name: op.Other, From: from.Name, Snapshot: snapshot, Host: e.pickHost()}
	var fork client.Branch
	err := e.control(&op, func(ctx context.Context, id string) (err error) {
		if !strings.HasPrefix(request.RequestID, id) { // branchOff may have added to it
			request.RequestID = id
		}
		fork, err = e.branchOff(ctx, &request)
		op.Host = fork.Host
		return err
	})
	if err != nil {
		return nil, err
	}
	e.forkTime.Store(int64(min(op.Return-op.Call, 100*time.Millisecond)))
	s := e.open(fork)
	if err := s.audit(); err != nil {
		s.discard()
		return nil, err
	}
	return s, nil
}

// audit is a survey that must succeed.
func (s *session) audit() error {
	s.patience = s.LongestPatience
	err := s.survey()
	s.patience = s.Patience
	s.must("reading "+s.branch.Name, err)
	return err
}

// merge reads the branch, which nobody may be writing, and merges it.
func (s *session) merge(into client.Branch) (landed bool) {
	if s.audit() != nil {
		return false
	}
	op := h.Op{Kind: h.Merge, Branch: into.Name, Other: s.branch.Name}
	dry := s.rand.IntN(20) == 0
	err := s.control(&op, func(ctx context.Context, id string) error {
		reply, err := s.Client.Merge(ctx, api.MergeRequest{RequestID: id, Branch: op.Other, Into: op.Branch, DryRun: dry})
		switch {
		case err != nil:
		case dry && len(reply.Conflicts) == 0:
			op.Outcome = h.Failed
		case reply.Landed:
		default:
			op.Outcome, op.Conflicts = h.Refused, cellsOf(reply.Conflicts)
			if len(op.Conflicts) < len(reply.Conflicts) {
				op.Note = fmt.Sprint(reply.Conflicts)
			}
		}
		return err
	})
	return err == nil && op.Outcome == h.Done
}

func cellsOf(conflicts []api.Conflict) (cells []h.Cell) {
	for _, conflict := range conflicts {
		var row struct{ Key int }
		_, below, _ := strings.Cut(conflict.Key, "/keys/")
		name, _, _ := strings.Cut(below, "/")
		key, err := strconv.Atoi(name)
		switch {
		case conflict.Store == "rows" && schemaCells(fmt.Sprint(conflict)) == nil && json.Unmarshal([]byte(conflict.Key), &row) == nil:
			cells = append(cells, h.Rows.Cell(row.Key))
		case conflict.Store == "schema" || conflict.Store == "rows":
			cells = append(cells, schemaCells(fmt.Sprint(conflict))...)
		case err != nil:
		case conflict.Store == "files":
			cells = append(cells, h.Files.Cell(key))
		case conflict.Store == "objects":
			cells = append(cells, h.Objects.Cell(key))
		}
	}
	return cells
}

// discard ends the branch, and sees that the doors know.
func (s *session) discard() {
	defer s.close()
	err := s.control(&h.Op{Kind: h.Discard, Branch: s.branch.Name}, func(ctx context.Context, id string) error {
		return s.Client.Discard(ctx, api.DiscardRequest{RequestID: id, Branches: []string{s.branch.Name}})
	})
	s.mu.Lock()
	s.ended[s.branch.Name] = true
	s.mu.Unlock()
	if err == nil {
		_ = s.do([]h.Kind{h.Read, h.Write}[s.rand.IntN(2)], false, h.Cell(s.rand.IntN(s.history.Stores()*h.Keys)))
	}
}

// linger keeps the branch through some rounds of reclaim and some faults, and reads it again.
func (s *session) linger(then func()) {
	s.hangUp()
	wait := time.Duration(s.rand.Int64N(int64(s.Linger)))
	if s.rand.IntN(20) == 0 {
		wait *= 30
	}
	s.later.Go(func() {
		for end := time.Now().Add(wait); time.Now().Before(end) && !s.ending() && !s.holdsUpHost(); {
			time.Sleep(min(time.Until(end), time.Second))
		}
		_ = s.audit()
		then()
	})
}
