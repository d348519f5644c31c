package session

// How the server's pg_stat_activity comes to name a statement's branch.
//
// The name is in a comment before the statement, where the branch cannot see it and the client's application_name is left
// alone. But a labelled text cannot share its plan with other branches, and most statements take less time to run than
// to plan. So a text is labelled until this node has seen it run quickly, and again once it has been seen to run slowly.

import (
	"hash/maphash"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
)

// slowRun is so long that planning a statement afresh adds little to it.
const slowRun = 500 * time.Millisecond

// quickTexts remembers, roughly, the hashes of the texts whose last run was quick.
type quickTexts [1 << 14]atomic.Uint64

func (q *quickTexts) slot(hash uint64) *atomic.Uint64 { return &q[hash%uint64(len(q))] }

// label puts the branch's name in the key's text if that is due, and reports whether it has.
func (p *pipe) label(c *call, key *pool.Key) bool {
	c.labelled = 0
	p.lastText.Store(0)
	meter, metered := p.client.Tap.(Meter)
	if p.branch == nil || !metered || !c.takesLabel() {
		return false
	}
	// A private statement loses nothing by a label. And it must keep one text, since what it means was settled as it was parsed.
	if key.Private == nil {
		hash := maphash.String(seed, key.SQL)
		p.lastText.Store(hash)
		if !c.execute || p.home.quick.slot(hash).Load() == hash {
			return false
		}
	}
	comment := "/* branch " + strings.Map(inComment, meter.Branch()) + " */ "
	key.SQL, c.labelled = p.home.rewriter.Prefix(comment, key.SQL), int32(len(comment))
	return true
}

// inComment holds a name to what cannot end a comment, and takes one byte in any encoding.
func inComment(r rune) rune {
	if r == '*' || r < ' ' || r > '~' {
		return '?'
	}
	return r
}

// takesLabel leaves out what is quick by its plan, and what leaves its text where the client can read it, as in pg_cursors.
func (c *call) takesLabel() bool {
	switch st := c.statement; st.Kind {
	case sqltext.Query, sqltext.Copy:
		return !c.plan.Short && !c.plan.Direct
	case sqltext.Other:
		return st.Text != "" && !strings.Contains(strings.ToUpper(st.Text), "CURSOR")
	default:
		return false
	}
}

// timeLabelled follows a call's Execute.
func (p *pipe) timeLabelled(c *call) {
	hash := p.lastText.Load()
	if c.labelled == 0 || hash == 0 {
		return
	}
	queued := clock.Now()
	ended := func() {
		if queued.Age() < slowRun {
			p.home.quick.slot(hash).Store(hash)
		}
	}
	p.expect(reply{then: ended, undo: ended})
}

// noticeSlow is for the watcher.
func (p *pipe) noticeSlow() {
	if hash := p.lastText.Load(); p.runningSince.Age() > slowRun {
		p.home.quick.slot(hash).CompareAndSwap(hash, 0)
	}
}
