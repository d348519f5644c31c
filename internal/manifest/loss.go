package manifest

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// maxLosses bounds a record. One loss is enough to mark a branch, and the rest only explain.
const maxLosses = 8

// Lose marks a live branch with a loss.
type Lose struct {
	Branch branch.ID   `cbor:"1,keyasint"`
	Loss   branch.Loss `cbor:"2,keyasint"`
}

func (s *State) lose(w consensus.Writer, l *Lose) Outcome {
	if s.Moving(l.Branch) != nil { // what it lacks is stepped over
		return Outcome{}
	}
	n, err := s.live(l.Branch)
	if err != nil {
		return Outcome{Err: err}
	}
	repeated := slices.ContainsFunc(n.Losses, func(had branch.Loss) bool { return had.Kind == l.Loss.Kind && had.Detail == l.Loss.Detail })
	if !repeated && len(n.Losses) < maxLosses {
		s.Format = format
		n.Losses, n.Silence = append(slices.Clip(n.Losses), l.Loss), nil // its forks share the old slice
		n.save(w)
	}
	return Outcome{}
}

// acceptLoss clears the marks of every named branch, or of none. Their forks keep their own.
func (s *State) acceptLoss(w consensus.Writer, names []string) Outcome {
	for _, name := range names {
		if n, err := s.named(name); err != nil {
			return Outcome{Err: err}
		} else if n.Silence != nil {
			return Outcome{Err: branch.ErrOwned.Withf("nothing was accepted, since %q may yet change: %s", name, n.Silence.Detail)}
		}
	}
	for _, name := range names {
		if n := s.names[name]; n.Losses != nil {
			n.Losses = nil
			n.save(w)
		}
	}
	return Outcome{}
}

// MarkLoss records that a branch is about to lose writes. Call it before the branch can be
// read without them: every fork and merge that is cut afterwards then meets the mark.
func (m *Manifest) MarkLoss(ctx context.Context, id branch.ID, kind branch.LossKind, detail string) error {
	lose := &Lose{Branch: id, Loss: *branch.NewLoss(kind, detail)}
	_, err := m.Do(ctx, Command{Request: NewRequest("", lose), Lose: lose})
	return err
}

// Silence sets a live branch's Silence, or clears it.
type Silence struct {
	Branch branch.ID    `cbor:"1,keyasint"`
	Loss   *branch.Loss `cbor:"2,keyasint,omitempty"`
}

func (s *State) noteSilence(w consensus.Writer, news *Silence) {
	if n, err := s.live(news.Branch); err == nil {
		s.Format, n.Silence = format, news.Loss
		n.save(w)
	}
}

// MarkSilence commits a Silence, unless this copy already agrees with it.
func (m *Manifest) MarkSilence(ctx context.Context, id branch.ID, loss *branch.Loss) (err error) {
	var marked bool
	m.Read(func(s *State) { marked = s.Branch(id).Silence != nil })
	if marked != (loss != nil) {
		_, err = m.Do(ctx, Command{Silence: &Silence{Branch: id, Loss: loss}})
	}
	return err
}

// Doubts returns every reason for which a branch may be incomplete.
func (b Branch) Doubts() []branch.Loss {
	if b.Silence == nil {
		return b.Losses
	}
	return append([]branch.Loss{*b.Silence}, b.Losses...)
}
