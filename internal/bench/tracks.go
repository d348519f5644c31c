package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/bench/model"
)

// track follows one of main's tracks; see the model. Main's position is always from
// acked to sent. For a track that another process drives, acked is the furthest that any
// fork has shown, and sent is unbounded.
type track struct{ acked, sent atomic.Uint32 }

func (t *track) reach(position uint32) {
	for old := t.acked.Load(); old < position && !t.acked.CompareAndSwap(old, position); {
		old = t.acked.Load()
	}
}

// lane is a winner's progress through the keys of its lane.
type lane struct {
	track   int
	step    uint32
	written [model.Kinds]int
	noted   bool // its row of tracks is written
}

func (l *lane) next(data *model.Dataset, kind model.Kind) model.Record {
	l.written[kind]++
	return model.Record{Kind: kind, Key: data.LaneKey(l.track, kind, l.written[kind]-1), Rev: model.Rev(l.step)}
}

func (b *Bench) drives(track int) bool { return track%b.Parts == b.Part }

// position returns how far main has got, at least.
func (b *Bench) position() model.Cut {
	cut := make(model.Cut, len(b.tracks))
	for i := range cut {
		cut[i] = b.tracks[i].acked.Load()
	}
	return cut
}

// forkMain forks main, and finds which instant the fork shows. That must lie between the request and the reply.
func (b *Bench) forkMain(ctx context.Context, due time.Time) (*session, error) {
	earliest, latest := b.position(), make(model.Cut, len(b.tracks))
	forks, err := b.fork(ctx, due, api.ForkRequest{})
	if err != nil {
		return nil, err
	}
	for i := range b.tracks {
		latest[i] = b.tracks[i].sent.Load()
	}
	s := b.open(forks[0], nil)
	if err := s.observe(ctx, earliest, latest); err != nil {
		s.close()
		b.discard(ctx, s.name)
		return nil, err
	}
	for i, position := range s.state.Cut {
		b.tracks[i].reach(position)
	}
	return s, nil
}

// observe sets the session's state from the branch's tracks.
func (s *session) observe(ctx context.Context, earliest, latest model.Cut) error {
	steps, err := s.readTracks(ctx)
	if err != nil {
		return err
	}
	cut := model.Cut(slices.Clone(steps))
	s.state = s.data.At(cut)
	for i, step := range steps {
		least, most := step, step
		if i < model.Writers && step > 0 {
			least, most = 3*step-2, 3*step
		}
		if most < earliest[i] || least > latest[i] {
			return mismatchf("%s shows track %d at position %d to %d, but main had it at %d to %d during the fork", s.name, i, least, most, earliest[i], latest[i])
		}
		cut[i] = max(least, earliest[i])
		if i < model.Writers && step > 0 && step%model.BlobEvery == 0 {
			if err := s.settle(ctx, i, step, min(most, latest[i])); err != nil {
				return err
			}
		}
	}
	return nil
}

// settle finds how much of a step, which writes rows, a file and an object in turn, the branch shows.
func (s *session) settle(ctx context.Context, writer int, step, most uint32) error {
	for position := &s.state.Cut[writer]; ; *position++ {
		err := s.read(ctx, model.File, s.data.Step(writer, model.File, step).Key)
		if err == nil {
			err = s.read(ctx, model.Object, s.data.Step(writer, model.Object, step).Key)
		}
		if !errors.As(err, new(mismatch)) {
			return err
		}
		if *position == most {
			return fmt.Errorf("no instant of main has this row, file and object of writer %d: %w", writer, err)
		}
	}
}

// takeTracks finds where main stands, and takes this process's share of its tracks.
func (b *Bench) takeTracks(ctx context.Context) error {
	b.tracks = make([]track, b.data.Tracks())
	for i := range b.tracks {
		b.tracks[i].sent.Store(^uint32(0))
	}
	s, err := b.forkMain(ctx, time.Time{})
	if err != nil {
		return err
	}
	defer b.discard(ctx, s.name)
	defer s.close()
	b.lanes = make(chan int, b.data.Lanes)
	for i, position := range s.state.Cut {
		if b.drives(i) {
			b.tracks[i].sent.Store(position)
			if i >= model.Writers {
				b.lanes <- i
			}
		}
	}
	return nil
}

// rowsPerStep counts a customer, an order, an item and the track.
const rowsPerStep = 4

// writeMain starts this process's writers. All writers together change MainRate rows a
// second, and a twentieth as many files and objects. They end between two writes.
func (b *Bench) writeMain(ctx context.Context, times *Times) (stop func()) {
	running, cancel := context.WithCancel(ctx)
	var writers sync.WaitGroup
	for writer := range model.Writers {
		if b.MainRate > 0 && b.drives(writer) {
			s := b.open(b.main.Via(writer), b.data.At(make(model.Cut, len(b.tracks))))
			if b.Fair {
				s.conns = make([]*pgx.Conn, mainClients/model.Writers)
			}
			gap := time.Duration(float64(time.Second) * rowsPerStep * model.Writers / b.MainRate)
			writers.Go(func() {
				defer s.close()
				// A writer that falls behind by more than a second forgoes those steps.
				for due := time.Now(); sleep(running, time.Until(due)); due = later(due.Add(gap), time.Now().Add(-time.Second)) {
					if err := s.step(ctx, writer, due, times); err != nil {
						b.fail(ctx, err)
						return
					}
				}
			})
		}
	}
	return func() { cancel(); writers.Wait() }
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// step takes a writer to the end of its next step, or of one that an earlier run left unfinished.
func (s *session) step(ctx context.Context, writer int, due time.Time, times *Times) error {
	track := &s.tracks[writer]
	position := &s.state.Cut[writer]
	*position = track.acked.Load()
	for step := *position/3 + 1; *position < 3*step; *position++ {
		track.sent.Store(*position + 1)
		var err error
		switch phase := *position % 3; {
		case phase == 0:
			err = s.stepRows(ctx, writer, step)
			times.Add("main rows", time.Since(due))
		case step%model.BlobEvery != 0:
		case phase == 1:
			err = s.writeFile(ctx, s.data.Step(writer, model.File, step))
			times.Add("main file", time.Since(due))
		default:
			err = s.writeObject(ctx, s.data.Step(writer, model.Object, step))
			times.Add("main object", time.Since(due))
		}
		if err != nil {
			return err
		}
		due = time.Now()
		track.reach(*position + 1)
	}
	return nil
}

func (s *session) stepRows(ctx context.Context, writer int, step uint32) error {
	s.turn++ // to its next connection
	return s.do(ctx, "main rows", func(ctx context.Context, again bool) error {
		changes := []change{s.trackTo(writer, step)}
		for kind := range model.File {
			changes = append(changes, s.changeTo(s.data.Step(writer, kind, step), again))
		}
		return s.commit(ctx, again, changes...)
	})
}

// audit checks a last fork of main: the keys of a few lanes that moved, the latest of each writer, and a whole table.
func (b *Bench) audit(ctx context.Context, before model.Cut) error {
	s, err := b.forkMain(ctx, time.Time{})
	if err != nil {
		return err
	}
	defer b.discard(ctx, s.name)
	defer s.close()
	const mostLanes = 8
	var keys []model.Record
	for track, lanes := 0, 0; track < len(before) && lanes < mostLanes; track++ {
		position := s.state.Cut[track]
		if position == before[track] {
			continue
		}
		for kind := range model.Kinds {
			if track < model.Writers {
				keys = append(keys, b.data.Step(track, kind, position/3))
				continue
			}
			for slot := range model.Writes[kind] {
				keys = append(keys, model.Record{Kind: kind, Key: b.data.LaneKey(track, kind, slot)})
			}
		}
		if track >= model.Writers {
			lanes++
		}
	}
	for _, record := range keys {
		if err := s.read(ctx, record.Kind, record.Key); err != nil {
			return err
		}
	}
	return s.scan(ctx, model.Item, 0)
}
