package answers

import "slices"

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
}

func (e *entry) bytes() int { return 160 + cap(e.answer) + 80*len(e.needs) }

// A Miss is leave to keep the answer to a question, which PostgreSQL is asked next.
type Miss struct {
	branch   *Branch
	read     *Read
	question Question
	epoch    epoch
	settled  epoch
}

// Find returns the answer to a question, which must not be changed. If it has none, it may return a Miss.
func (b *Branch) Find(read *Read, question Question) ([]byte, *Miss) {
	b.mu.Lock()
	known, at, settled := b.knows(read), b.epoch, b.settled
	var found *entry
	if known {
		found = b.search(read, &question)
	}
	b.mu.Unlock()
	switch {
	case !known:
		return nil, nil
	case found == nil:
		return nil, &Miss{b, read, question, at, settled}
	case b.alone(): // and so it has been all along
		return found.answer, nil
	}
	return nil, nil
}

func (b *Branch) search(read *Read, question *Question) *entry {
	entries := &b.cache.entries
	if e := entries.get(question, anyBranch); e != nil && !b.wrote(read, e.needs, always) && !b.ancestorsWrote(read, e.needs) && b.mainAgrees(read, e.needs) {
		return e
	}
	if e := entries.get(question, b.family); e != nil && !b.wrote(read, e.needs, always) {
		return e
	}
	if e := entries.get(question, b.own); e != nil && !b.wrote(read, e.needs, period{e.epoch, always.through}) {
		return e
	}
	return nil
}

// table may be used once the branch knows a Read, and for as long as its epoch stays the same.
func (b *Branch) table(read *Read, source int) *written {
	return b.tables[read.Sources[source].Table.ID]
}

func (b *Branch) wrote(read *Read, needs []need, during period) bool {
	for i := range needs {
		if b.table(read, i).marks.touch(needs[i].spans(), during) {
			return true
		}
	}
	return false
}

func (b *Branch) ancestorsWrote(read *Read, needs []need) bool {
	for i := range needs {
		if b.table(read, i).inherited.marks.touch(needs[i].spans(), always) {
			return true
		}
	}
	return false
}

func (b *Branch) mainAgrees(read *Read, needs []need) bool {
	for i := range needs {
		if from := b.table(read, i).inherited; !from.chain.agrees(needs[i].spans(), needs[i].at, from.at) {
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

// Keep offers the branch's answer to as many branches as it could be true of, if the branch is live and nobody has written to it since the Miss.
func (m *Miss) Keep(params Params, result Result) {
	b := m.branch
	if !b.alone() {
		return
	}
	e := &entry{question: m.question, answer: slices.Clone(result.Answer), needs: make([]need, len(m.read.Sources)), epoch: m.epoch}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.epoch != m.epoch {
		return
	}
	for i, source := range m.read.Sources {
		e.needs[i] = source.need(params, result)
		e.needs[i].at = b.table(m.read, i).inherited.at
	}
	switch {
	case b.wrote(m.read, e.needs, period{m.settled, always.through}): // it may be true only before or only after a commit
	case b.wrote(m.read, e.needs, always):
		b.cache.entries.put(b.own, e)
	case b.ancestorsWrote(m.read, e.needs):
		b.cache.entries.put(b.family, e)
	default:
		b.share(e)
	}
}

// share takes an answer that main had at the branch's cut, and that is its family's too.
func (b *Branch) share(e *entry) {
	entries := &b.cache.entries
	other := entries.get(&e.question, anyBranch)
	if other == nil || e.follows(other) {
		entries.put(anyBranch, e)
	}
	if other != nil { // main keeps changing it, so it will be replaced again
		entries.put(b.family, e)
	}
}

// follows reports whether e is the likelier to be true of cuts to come.
func (e *entry) follows(other *entry) bool {
	own, others := e.needs[0].at, other.needs[0].at
	return own.chain != others.chain || own.epoch >= others.epoch
}
