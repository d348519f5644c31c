package session

// Code that changes the schema is run several times, and no rollback takes back its draws from random(). That shows after setseed.
// The generator's state can be neither read nor set, so the door finds how far it is from the seed, and goes there again.

import (
	"math"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/door/sql/pool"
)

const (
	countRandomSQL  = "SELECT * FROM tine_run.count_random($1)"
	replayRandomSQL = "SELECT tine_run.replay_random($1, $2)"
)

// A lastSeed is the last that a session has given to a backend.
type lastSeed struct {
	value   string
	backend *pool.Backend
	unsure  bool // it has sent SET seed, of which no notice tells
}

// hear takes in the message of a codeLasting notice, and reports whether that was of a seed.
func (s *lastSeed) hear(message string, from *pool.Backend) bool {
	hex, is := strings.CutPrefix(message, "seed ")
	if bits, err := strconv.ParseUint(hex, 16, 64); is && err == nil {
		s.value, s.backend = strconv.FormatFloat(math.Float64frombits(bits), 'g', -1, 64), from
	}
	return is
}

// seeded is where the generator stood before a call's first attempt.
type seeded struct {
	seed  string
	draws [][]string // the result of countRandomSQL
}

// noteSeed precedes a call's attempts. Counting takes as long as the draws did, so only a call that may change the schema pays for it.
func (s *Session) noteSeed(c *call) {
	p := &s.pipe
	if !s.state.stuck || p.branch == nil || p.failed() || c.resumes() || !c.plan.RunsCode || !p.branch.MayAlterInside(c.statement.Text) || p.branch.SeedsByClause() {
		return
	}
	if p.drain() && !s.state.seed.unsure && s.state.seed.backend == p.backend { // an earlier statement may have yet to tell of its seed
		c.seeded.seed = s.state.seed.value
	}
}

// keepRandom precedes each attempt.
func (t *transaction) keepRandom(c *call) {
	switch p, s := t.pipe, &c.seeded; {
	case s.seed == "" || p.status == aborted:
	case s.draws == nil:
		p.ownInto(&s.draws, countRandomSQL, s.seed)
	default:
		p.own(replayRandomSQL, s.draws[0][0], s.draws[0][1])
	}
}
