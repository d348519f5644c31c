package ddl

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Siblings run the same migrations, so a node keeps the outcomes of trials. An outcome's key covers all that the scratch
// database was given: the statement, its settings, the extensions, and the script of each selected object. Nothing else
// can tell two trials apart but the clock, and an outcome that may have read it is not shared.

type digest [16]byte

func digestText(parts ...any) digest {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return digest(sum[:])
}

// digestOf stands for what a scratch database makes of an object. It is the same for a branch's own description, and for that database's.
func digestOf(o object) digest {
	alone := &schema.Catalog{}
	add(alone, o)
	script := (&builder{from: &schema.Catalog{}, to: alone, faithful: true, alone: true}).build()
	var options string // of an identity's sequence, which has no script of its own
	if _, ok := o.(*schema.Sequence); ok {
		options = define(o)
	}
	return digestText(signature(o), options, script.Before, script.After)
}

// digest stands for what a scratch database is given, whatever the order in which branches made it.
func (l loan) digest() digest {
	var given []string
	for _, n := range l.Schemas {
		given = append(given, "schema "+n.Name)
	}
	for _, o := range objectsOf(l.Catalog) {
		given = append(given, fmt.Sprintf("%x %d", linksOf(o).digest, l.presence[o]))
	}
	slices.Sort(given)
	return digestText(l.around.extensions, l.Extensions, given)
}

const outcomeBytes = 64 << 20

func newOutcomes() *otter.Cache[digest, *outcome] {
	return otter.Must(&otter.Options[digest, *outcome]{MaximumWeight: outcomeBytes, Weigher: func(_ digest, o *outcome) uint32 {
		weight := 512
		for _, d := range o.now {
			weight += 2 * len(d.Text)
		}
		return uint32(weight)
	}})
}

var errPassing = errors.New("the outcome holds a value of its moment")

// recall returns the outcome of an equal trial, waiting for one that is under way, or else of run.
func (p *Planner) recall(ctx context.Context, r Request, s *statement, l loan, run func() (*outcome, error)) (*outcome, error) {
	if s.solitary || s.timely || s.concurrent.Name != "" {
		return run()
	}
	var own *outcome
	ran := false
	shared, err := p.outcomes.Get(ctx, digestText(s.sql, r.Path, r.Settings, l.digest()), otter.LoaderFunc[digest, *outcome](func(context.Context, digest) (_ *outcome, err error) {
		ran = true
		own, err = run()
		if err == nil && own.passing {
			return nil, errPassing
		}
		return own, err
	}))
	switch {
	case !ran && sqlstate.Of(err) == queryCanceled: // which was for the branch that ran it
	case !errors.Is(err, errPassing):
		return shared, err
	case own != nil:
		return own, nil
	}
	return run()
}
