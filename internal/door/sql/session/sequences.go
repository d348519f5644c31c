package session

import (
	"encoding/json"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// The notices of tine_run.note_use and tine_run.record_last_use.
const (
	codeUsed     = "TN011"
	codeRecorded = "TN012"
)

const (
	restoreDrawnSQL = "SELECT pg_catalog.set_config('tine.drawn', ($1::pg_catalog.jsonb OPERATOR(pg_catalog.||) tine_run.drawn())::pg_catalog.text, $2)"
	forgetDrawnSQL  = "SELECT pg_catalog.set_config('tine.drawn', '', true)"
	spareSQL        = "SELECT pg_catalog.set_config('tine.spare', $1, true)"
	recordLostSQL   = "SELECT tine_run.record_lost_uses($1)"
)

// draws makes currval and lastval answer only from this session's own draws, on whichever backend.
//
// In a branch the server reports every use of a sequence as it happens, so the door knows them all, whichever function
// or trigger made them. A rollback undoes none. So the door also records those that no commit has.
type draws struct {
	pipe   *pipe
	on     *pool.Backend     // where it last drew, or on main wrote
	values map[string]string // see tine_run.drawn
	uses   map[useKey]use    // since the last Sync outside a transaction
}

// A useKey tells apart the uses of which tine.uses keeps the last.
type useKey struct{ source, set string }

type use struct {
	text     string
	recorded bool
}

// maxUses bounds what a client can make the door keep by raising the notices itself.
const maxUses = 1 << 16

// parseUse splits the text of a use into source, value, called, set and order.
func parseUse(text string) (fields []string, ok bool) {
	fields = strings.Split(text, " ")
	return fields, len(fields) == 5 && len(text) < 100
}

// hear takes in the message of a codeUsed notice. c may be nil.
func (d *draws) hear(c *call, message string) {
	sequence, text, _ := strings.Cut(message, " ")
	fields, ok := parseUse(text)
	if !ok || len(sequence) > 10 || len(d.uses)+len(d.values) > maxUses {
		return
	}
	source, value, called, set := fields[0], fields[1], fields[2], fields[3]
	if d.uses == nil {
		d.uses = map[useKey]use{}
	}
	direct := c != nil && c.plan.Draws // which records the use unless it is rolled back; see doubt
	if direct {
		c.spare = text
	}
	if c != nil && (set == "t" || !strings.HasPrefix(c.spare, source+" "+value+" ")) { // each attempt is given the spare again
		c.lasting.note(sequence, stride{Source: source, Value: value, Called: called, Draws: map[string]int{"f": 1}[set]}, d.values)
	}
	d.uses[useKey{source, set}] = use{text, direct}
	if called == "t" {
		d.note(sequence, value, set == "f")
	}
	d.on = d.pipe.backend
	if d.on != nil { // or else it came by freight
		d.on.DrawnBy = d.pipe
	}
}

// hearDrafted takes in a key that the door has given a call. The draft's commit records it.
func (d *draws) hearDrafted(c *call, drawn answers.Use) {
	sequence, key := strconv.FormatUint(uint64(drawn.Sequence), 10), strconv.FormatInt(drawn.Key, 10)
	if d.uses == nil {
		d.uses = map[useKey]use{}
	}
	c.spare = sequence + " " + key + " t f " + strconv.FormatInt(drawn.At, 10)
	d.uses[useKey{sequence, "f"}], d.on = use{c.spare, true}, nil
	d.note(sequence, key, true)
}

func (d *draws) note(sequence, value string, drew bool) {
	if d.values == nil {
		d.values = map[string]string{}
	}
	d.values[sequence] = value
	if drew {
		d.values["last"] = sequence
	}
}

// hearRecorded takes in the message of a codeRecorded notice.
func (d *draws) hearRecorded(text string) {
	if fields, ok := parseUse(text); ok && d.uses[useKey{fields[0], fields[3]}].text == text {
		d.uses[useKey{fields[0], fields[3]}] = use{text, true}
	}
}

// doubt follows a rollback, which may have undone the record of a direct write's use. To record one twice does no harm.
func (d *draws) doubt() {
	for key, u := range d.uses {
		d.uses[key] = use{text: u.text}
	}
}

// settle records the uses that were rolled back. If that fails they are lost, as a plain server's are in a crash.
func (d *draws) settle(committed bool) {
	p := d.pipe
	if b := p.backend; !committed && b != nil && b.DrawnBy == nil { // a cancel may have come between a draw and its notice
		b.DrawnBy, d.on = p, b
	}
	var lost []string
	for _, u := range d.uses {
		if !committed || !u.recorded {
			lost = append(lost, u.text)
		}
	}
	d.uses = nil
	if lost == nil {
		return
	}
	p.own(rewrite.BindSQL, p.branch.Token)
	p.own(recordLostSQL, strings.Join(lost, "\n"))
	p.finish()
	p.recover()
}

// claim makes the backend forget what others drew, and what this session has since drawn past.
func (d *draws) claim(st *statement) {
	p, b := d.pipe, d.pipe.backend
	if p.status == aborted || b.DrawnBy == p && d.on == b {
		return
	}
	if b.DrawnBy != nil {
		first := p.betweenTransactions()
		p.own("DISCARD SEQUENCES")
		if first && (st.Kind == sqltext.Other || st.Kind == sqltext.Database) { // VACUUM and its like must be alone in their transaction
			p.finish()
		}
	}
	b.DrawnBy = nil
	if p.branch == nil {
		b.DrawnBy, d.on = p, b
	}
}

func (d *draws) before(c *call) {
	if c.plan.Writes && !c.plan.Direct || c.plan.Draws || c.plan.NeedsContext || c.statement.Has(sqltext.ReadsDrawn) ||
		d.pipe.onMain() && d.pipe.state.tracesFor(c.statement).mayDraw(c.statement.Text) {
		d.claim(c.statement)
	}
	if c.spare != "" && !c.plan.Direct {
		d.pipe.own(spareSQL, c.spare)
	}
}

// restore goes with the branch's context, and like it is local to the transaction or not.
func (d *draws) restore(local bool) {
	if len(d.values) > 0 {
		text, _ := json.Marshal(d.values)
		d.pipe.own(restoreDrawnSQL, string(text), strconv.FormatBool(local))
	}
}

func (d *draws) after(c *call) {
	p := d.pipe
	if !c.statement.Has(sqltext.ForgetsDrawn) || !p.drain() {
		return
	}
	d.values, d.on = nil, nil
	if p.branch != nil && p.status == open {
		p.own(forgetDrawnSQL)
	}
}
