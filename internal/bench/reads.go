package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tinedb/tine/internal/bench/model"
)

// Reads describes a comparison of main with shallow, deep and old forks, among many other branches.
type Reads struct {
	Branches int           // live beside those that are read, each with writes
	Depth    int           // of the deep fork
	Churn    time.Duration // how long writers change main between the old fork and the others
	Count    int           // of each shape, in each place
	Plain    *Plain        // if set, compared too
}

// Comparison is the outcome of Reads.
type Comparison struct {
	Outcome `json:"outcome"`
	Places  []string `json:"places"`
	Shapes  []Shape  `json:"shapes"`
}

// Shape holds the waits of one kind of read, by place.
type Shape struct {
	Name  string          `json:"name"`
	Waits map[string]Wait `json:"waits"`
}

type keys int

const (
	zipf keys = iota
	uniform
	hottest // every other branch has written it, each ancestor included
)

type shape struct {
	name              string
	kind              model.Kind
	keys              keys
	run               operation
	unprepared, write bool
	rare              bool // a hundred times fewer
}

var shapes = []shape{
	{name: "row by key", kind: model.Order, run: (*session).readRow},
	{name: "row by key, uniform", kind: model.Order, keys: uniform, run: (*session).readRow},
	{name: "row by key, hottest", kind: model.Order, keys: hottest, run: (*session).readRow},
	{name: "row by key, unprepared", kind: model.Order, run: (*session).readRow, unprepared: true},
	{name: "row by unique index", kind: model.Customer, run: (*session).readByEmail},
	{name: "rows by index", kind: model.Customer, run: (*session).readOrdersOf},
	{name: "join", kind: model.Order, run: (*session).readInvoice},
	{name: "join, unprepared", kind: model.Order, run: (*session).readInvoice, unprepared: true},
	{name: "order by, limit", kind: model.Order, run: (*session).readRange},
	{name: "order by, limit, unprepared", kind: model.Order, run: (*session).readRange, unprepared: true},
	{name: "scan", kind: model.Item, run: (*session).scan, rare: true},
	{name: "file stat", kind: model.File, run: (*session).stat},
	{name: "file read", kind: model.File, run: (*session).readFile},
	{name: "file read, hottest", kind: model.File, keys: hottest, run: (*session).readFile},
	{name: "file readdir", kind: model.File, run: (*session).readDir},
	{name: "object get", kind: model.Object, run: (*session).get},
	{name: "object get, hottest", kind: model.Object, keys: hottest, run: (*session).get},
	{name: "object list", kind: model.Object, run: (*session).list},
	{name: "row update, uniform", kind: model.Order, keys: uniform, run: (*session).overwrite, write: true},
	{name: "row update, hottest", kind: model.Order, keys: hottest, run: (*session).overwrite, write: true},
	{name: "file write, uniform", kind: model.File, keys: uniform, run: (*session).overwrite, write: true},
	{name: "file write, hottest", kind: model.File, keys: hottest, run: (*session).overwrite, write: true},
}

type place struct {
	name string
	*session
}

// RunReads builds the branches while writers change main. It then stops the writers, and times one read at a time.
func (b *Bench) RunReads(ctx context.Context, reads Reads) (Comparison, error) {
	result := Comparison{Outcome: b.Outcome}
	var places []place
	if reads.Plain != nil {
		if err := b.loadPlain(ctx, *reads.Plain); err != nil {
			return result, err
		}
		places = append(places, place{"plain", b.openPlain(*reads.Plain)})
	}
	forest := forest{Bench: b}
	defer func() { b.discard(ctx, forest.names...) }()
	grown, err := forest.grow(ctx, reads)
	if err != nil {
		return result, err
	}
	for _, p := range append(places, grown...) {
		defer p.end()
		if p.branch.Name != "" {
			if err := p.mount(); err != nil {
				return result, err
			}
		}
		result.Places = append(result.Places, p.name)
	}
	for _, shape := range shapes {
		fmt.Fprintf(b.Progress, "Timing %s.\n", shape.name)
		waits, err := shape.compare(ctx, append(places, grown...), reads.Count)
		b.fail(ctx, err)
		result.Shapes = append(result.Shapes, Shape{shape.name, waits})
	}
	return result, ctx.Err()
}

// compare takes turns among the places, with the same keys in each, so that noise falls on all alike.
func (h shape) compare(ctx context.Context, places []place, count int) (map[string]Wait, error) {
	const rounds, warmUp = 20, 2
	each, times := max(1, count/rounds), make([]Times, len(places))
	if h.rare {
		each = max(1, each/100)
	}
	for round := range warmUp + rounds {
		for turn := range places {
			i := (round + turn) % len(places)
			s, random := places[i].session, rand.New(rand.NewPCG(uint64(round), 0))
			if h.write && s.name == "main" {
				continue
			}
			s.times, s.unprepared = nil, h.unprepared
			if round >= warmUp {
				s.times = &times[i]
			}
			for range each {
				if err := h.run(s, ctx, h.kind, h.draw(s.data, random)); err != nil {
					return nil, err
				}
			}
		}
	}
	waits := map[string]Wait{}
	for i, p := range places {
		for _, wait := range times[i].Waits() {
			waits[p.name] = wait
		}
	}
	return waits, nil
}

func (h shape) draw(data *model.Dataset, random *rand.Rand) model.Key {
	switch h.keys {
	case uniform:
		return model.Key(random.Uint32N(uint32(data.Keys[h.kind])))
	case hottest:
		return data.Ranked(h.kind, 0)
	}
	return data.Zipf(h.kind, random)
}
