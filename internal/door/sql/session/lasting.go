package session

// The door undoes a failed attempt by a rollback, which leaves sequences and cursors where they are.
// So it takes back the attempt's uses of sequences itself, and never repeats one that has moved an older cursor.

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// codeLasting is a notice of such an effect, where codeUsed does not say enough.
const codeLasting = "TN013"

const (
	temporaryDrawsSQL = "SELECT tine_run.temporary_draws()"
	takeBackSQL       = "SELECT tine_run.take_back($1, $2, $3, $4)"
)

var errCursorMoved = sqlstate.Hinted(
	sqlstate.Errorf(sqlstate.Unsupported, "this EXECUTE or schema change, in code that has moved an earlier statement's cursor, is not supported in a branch"),
	"Open the cursor in the same statement.")

var errSetStays = sqlstate.Hinted(
	sqlstate.Errorf(sqlstate.Serialization, "could not run the statement again, since its setval cannot be taken back"),
	"Call setval in a statement of its own.")

// lasting is what one attempt at a call has done that outlasts a rollback.
type lasting struct {
	movedCursor bool
	sets        bool
	setStays    bool // its setval could not be taken back, and another would give out values twice

	steps     map[string][]stride // by sequence
	count     int
	next      stride            // what is known of the setval that is about to be reported
	values    map[string]string // draws.values, before the first stride
	temporary [][]string        // the result of temporaryDrawsSQL, if it was asked for
}

// A stride is a setval, or a run of draws that begins at Value.
type stride struct {
	Source    string `json:"source"`
	Value     string `json:"value"`
	Called    string `json:"called"`
	Draws     int    `json:"draws,omitempty"`
	Was       string `json:"was,omitempty"`
	WasCalled string `json:"was_called,omitempty"`
}

// hear takes in the message of a codeLasting notice.
func (l *lasting) hear(message string) {
	switch words := strings.Fields(message); {
	case message == "cursor":
		l.movedCursor = true
	case len(words) != 3 || len(message) > 100:
	case words[0] == "was":
		l.next = stride{Was: words[1], WasCalled: words[2]}
	case words[0] == "drew" && l.run(words[1]) != nil:
		more, _ := strconv.Atoi(words[2])
		l.run(words[1]).Draws += more
	}
}

// run returns a sequence's last stride, if that is a run of draws.
func (l *lasting) run(sequence string) *stride {
	if steps := l.steps[sequence]; len(steps) > 0 && steps[len(steps)-1].Draws > 0 {
		return &steps[len(steps)-1]
	}
	return nil
}

// note takes in one use, before the session's values have it.
func (l *lasting) note(sequence string, s stride, values map[string]string) {
	if l.steps == nil {
		l.steps, l.values = map[string][]stride{}, maps.Clone(values)
	}
	s.Was, s.WasCalled, l.next = l.next.Was, l.next.WasCalled, stride{}
	l.sets = l.sets || s.Draws == 0
	switch run := l.run(sequence); {
	case run != nil && s.Draws > 0 && run.Source == s.Source:
		run.Draws++
	case l.count >= maxUses, s.Draws == 0 && s.Was == "": // nothing before this can be taken back
		l.setStays = l.setStays || s.Draws == 0 || slices.ContainsFunc(l.steps[sequence], func(s stride) bool { return s.Draws == 0 })
		delete(l.steps, sequence)
	default:
		l.steps[sequence], l.count = append(l.steps[sequence], s), l.count+1
	}
}

// noteTemporary precedes code that is likely to be run again. The server reports no use of a temporary sequence.
func (t *transaction) noteTemporary(c *call) {
	if p := t.pipe; p.branch != nil && p.status != aborted && c.plan.RunsCode && c.plan.Opaque && t.state.scopeHasTemp {
		p.ownInto(&c.lasting.temporary, temporaryDrawsSQL)
	}
}

// takeBack follows the rollback of an attempt that will be repeated. A plain write only leaves a gap, as it could by losing a race on PostgreSQL.
func (t *transaction) takeBack(c *call, alone bool) {
	p, l := t.pipe, c.lasting
	c.lasting = lasting{movedCursor: l.movedCursor}
	if l.steps == nil && l.temporary == nil || !l.sets && !c.plan.RunsCode && !c.statement.Has(sqltext.ReadsDrawn) {
		return
	}
	steps, temporary := []byte("{}"), ""
	if l.steps != nil {
		steps, _ = json.Marshal(l.steps)
	}
	if l.temporary != nil {
		temporary = l.temporary[0][0]
	}
	var stays [][]string
	p.ownInto(&stays, takeBackSQL, p.branch.Token, string(steps), temporary, strconv.FormatBool(alone))
	if alone {
		p.finish()
		p.recover()
	} else {
		p.drain()
	}
	c.lasting.setStays = l.setStays || stays != nil && stays[0][0] == "t"
	if l.steps != nil {
		t.state.draws.values = l.values
	}
}

// refuseRepeat fails a call whose next attempt would show what the last has left behind.
func (s *Session) refuseRepeat(c *call) {
	switch p := &s.pipe; {
	case c.lasting.setStays:
		p.fail(errSetStays)
	case c.unrepeatable != nil:
		p.fail(c.unrepeatable)
	}
}
