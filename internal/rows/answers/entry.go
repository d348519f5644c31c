package answers

import (
	"math"
	"slices"
	"time"
)

// MaxBytes bounds an answer that is worth keeping.
const MaxBytes = 32 << 10

// A Question is a digest of all that decides an answer, bar the rows.
type Question [32]byte

// A scope is the branches that may be given an entry: any, one family, or one branch.
type scope uint64

const anyBranch scope = 0

// An entry is an answer, and what it depends on. It never changes.
//
// No row that the asking branch had written lies within its needs, unless its scope is that branch.
// Nor does one that the branch's ancestors had, unless its scope is that branch or its family.
type entry struct {
	question Question
	answer   []byte
	needs    []need // for each of the Read's Sources
	epoch    epoch  // of the branch that asked
	given    time.Time
}

type need struct {
	at    moment
	held  [2]span // which spares the collector a pointer
	count int
}

func (n *need) spans() []span { return n.held[:n.count] }

func (e *entry) bytes() int { return 160 + cap(e.answer) + 80*len(e.needs) }

// A Miss is leave to keep the answer to a question, which PostgreSQL is asked next.
type Miss struct {
	branch   *Branch
	read     *Read
	question Question
	epoch    epoch
}

// Find returns the answer to a question, which must not be changed. If it has none, it may return a Miss.
func (b *Branch) Find(read *Read, question Question) ([]byte, *Miss) {
	b.mu.Lock()
	known, at := b.knows(read), b.epoch
	var found *entry
	if known {
		found = b.search(read, question)
	}
	b.mu.Unlock()
	switch {
	case !known:
		return nil, nil
	case found == nil:
		return nil, &Miss{b, read, question, at}
	case b.alone(): // and so it has been all along
		return found.answer, nil
	}
	return nil, nil
}

func (b *Branch) search(read *Read, question Question) *entry {
	for _, within := range [...]scope{anyBranch, b.family, b.own} {
		e := b.cache.entries.get(&question, within)
		if e != nil && b.holds(read, e, within) {
			return e
		}
	}
	return nil
}

// holds reports whether an entry of some scope is true of the branch as it is now.
func (b *Branch) holds(read *Read, e *entry, within scope) bool {
	own := always
	if within == b.own {
		own.after = e.epoch
	}
	for i := range e.needs {
		n := &e.needs[i]
		t := b.tables[read.Sources[i].Table.ID]
		if t.marks.touch(n.spans(), own) {
			return false
		}
		if from := t.inherited; within == anyBranch && (from.marks.touch(n.spans(), always) || !from.chain.agrees(n.spans(), n.at, from.at)) {
			return false
		}
	}
	return true
}

// A Result is what PostgreSQL has answered.
type Result struct {
	Answer []byte
	Rows   int
	Hidden [][]byte // of the last row
}

// Keep offers the answer to as many branches as it could be true of.
func (m *Miss) Keep(params Params, result Result) {
	b := m.branch
	if !b.alone() {
		return
	}
	e := &entry{question: m.question, answer: slices.Clone(result.Answer), needs: make([]need, len(m.read.Sources)), epoch: m.epoch, given: time.Now()}
	for i, source := range m.read.Sources {
		e.needs[i] = source.need(params, result)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.epoch != m.epoch {
		return
	}
	for i, source := range m.read.Sources {
		e.needs[i].at = b.tables[source.Table.ID].inherited.at
	}
	entries := &b.cache.entries
	switch {
	case b.holds(m.read, e, anyBranch):
		other := entries.get(&m.question, anyBranch)
		if other == nil || e.follows(other) {
			entries.put(anyBranch, e)
		}
		if other != nil { // main keeps changing it, so it will be replaced again
			entries.put(b.family, e)
		}
	case b.holds(m.read, e, b.family):
		entries.put(b.family, e)
	default:
		entries.put(b.own, e)
	}
}

// follows reports whether e is the likelier to be true of cuts to come.
func (e *entry) follows(other *entry) bool {
	own, others := e.needs[0].at, other.needs[0].at
	return own.chain != others.chain || own.epoch >= others.epoch
}

// need leaves out the bounds that it cannot work out.
func (s Source) need(params Params, result Result) (n need) {
	for _, bound := range s.Bounds {
		kind := s.Table.Kinds[bound.Column]
		low, hasLow := bound.Low.find(kind, params, result)
		high, hasHigh := bound.High.find(kind, params, result)
		if !hasLow {
			low = math.MinInt64
		}
		if !hasHigh {
			high = math.MaxInt64
		}
		if hasLow || hasHigh {
			n.narrow(span{low, high, place(bound.Column)})
		}
	}
	return n
}

// narrow keeps one span for each of the first few columns.
func (n *need) narrow(by span) {
	switch i := slices.IndexFunc(n.spans(), func(s span) bool { return s.column == by.column }); {
	case i >= 0:
		n.held[i].low, n.held[i].high = max(n.held[i].low, by.low), min(n.held[i].high, by.high)
	case n.count < len(n.held):
		n.held[n.count] = by
		n.count++
	}
}

func (v Value) find(kind Kind, params Params, result Result) (int64, bool) {
	switch {
	case v.Param > 0:
		return kind.number(params.Param(v.Param))
	case v.Hidden == 0:
		return kind.number(v.Literal, false)
	case result.Rows == 0:
		return 0, false
	case v.Limit != nil:
		limit, ok := v.Limit.find(Integer, params, result)
		if !ok || limit != int64(result.Rows) {
			return 0, false
		}
	}
	return kind.number(result.Hidden[v.Hidden-1], false)
}
