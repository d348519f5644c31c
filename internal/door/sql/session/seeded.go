package session

// Code that changes the schema is run several times, and no rollback takes back its draws from random(). That shows after setseed.
// The generator's state can be neither read nor set, so the door finds how far it is from the seed, and goes there again.

import (
	"math"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	countRandomSQL  = "SELECT * FROM tine_run.count_random($1)"
	replayRandomSQL = "SELECT tine_run.replay_random($1, $2)"
)

// A lastSeed is the last that a session has given to a backend.
type lastSeed struct {
	value   string
	backend *pool.Backend
	far     bool // a count has found over nearSeed draws since
}

// nearSeed is as many draws as are counted in a few milliseconds.
const nearSeed = 10_000

var errSeededChange = sqlstate.Hinted(
	sqlstate.Errorf(sqlstate.Unsupported, "this schema change, in code that calls a seeded random(), is not supported in a branch"),
	"Change the schema in a statement of its own.")

// noteSetSeed follows each statement, since no notice tells of SET seed.
func (s *state) noteSetSeed(st *statement) {
	p := s.pipe
	if p.branch == nil || st.Kind != sqltext.Set || !st.Has(sqltext.Pins) {
		return
	}
	if value := rewrite.SeedOf(st.Text); value != "" {
		p.expect(reply{then: func() { s.seed = lastSeed{value: value, backend: p.backend} }})
	}
}

// hear takes in the message of a codeLasting notice, and reports whether that was of a seed.
func (s *lastSeed) hear(message string, from *pool.Backend) bool {
	hex, is := strings.CutPrefix(message, "seed ")
	if bits, err := strconv.ParseUint(hex, 16, 64); is && err == nil {
		*s = lastSeed{value: strconv.FormatFloat(math.Float64frombits(bits), 'g', -1, 64), backend: from}
	}
	return is
}

// seeded is where the generator stood before a call's first attempt.
type seeded struct {
	seed      string
	draws     [][]string // the result of countRandomSQL
	uncounted bool       // the session has a seed, though this has none
}

// noteSeed precedes a call's attempts. Counting takes as long as the draws did, so only a call that may change the schema pays for it.
func (s *Session) noteSeed(c *call) {
	p := &s.pipe
	if !s.state.stuck || p.branch == nil || p.failed() || c.resumes() || !c.plan.RunsCode {
		return
	}
	likely := p.branch.MayAlterInside(c.statement.Text)
	if !likely && !p.branch.MayAlterUnseen(c.statement.Text) || !p.drain() { // an earlier statement may have yet to tell of its seed
		return
	}
	switch last := s.state.seed; {
	case last.value == "" || last.backend != p.backend:
	case !likely && last.far, p.branch.SeedsByClause():
		c.seeded.uncounted = true
	default:
		c.seeded.seed = last.value
	}
}

// keepRandom precedes each attempt.
func (t *transaction) keepRandom(c *call) {
	p, s := t.pipe, &c.seeded
	switch {
	case s.seed == "" || p.status == aborted:
		return
	case s.draws == nil:
		p.ownInto(&s.draws, countRandomSQL, s.seed)
	default:
		p.own(replayRandomSQL, s.draws[0][0], s.draws[0][1])
	}
	p.expect(reply{then: func() {
		if s.draws != nil {
			draws, _ := strconv.Atoi(s.draws[0][1])
			t.state.seed.far = draws > nearSeed
		}
	}})
}
