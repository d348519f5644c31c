package session

import (
	"encoding/json"

	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
)

const (
	readDrawnSQL    = "SELECT tine_run.drawn()"
	restoreDrawnSQL = "SELECT pg_catalog.set_config('tine.drawn', ($1::pg_catalog.jsonb OPERATOR(pg_catalog.||) tine_run.drawn())::pg_catalog.text, true)"
)

// draws makes currval and lastval answer only from this session's own draws, on whichever backend.
type draws struct {
	pipe   *pipe
	on     *pool.Backend     // where it last wrote
	values map[string]string // in a branch; see tine_run.drawn
}

// claim makes the backend forget what others drew.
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
	b.DrawnBy, d.on = p, b
}

func (d *draws) before(c *call) {
	reads := c.statement.Has(sqltext.ReadsDrawn)
	if c.plan.Writes && !c.plan.Direct || reads {
		d.claim(c.statement)
	}
	if reads && len(d.values) > 0 && d.pipe.status != aborted {
		text, _ := json.Marshal(d.values)
		d.pipe.own(restoreDrawnSQL, string(text))
	}
}

func (d *draws) after(c *call) {
	st := c.statement
	if d.pipe.branch != nil && c.plan.Writes && !c.plan.Direct && (st.Has(sqltext.Draws) || st.Kind == sqltext.Query && !st.Has(sqltext.Writes)) {
		d.save(c)
	}
	if st.Has(sqltext.ForgetsDrawn) {
		d.values, d.on = nil, nil
	}
}

// save follows a statement that may have drawn from a sequence. If that fails
// its draws are unknown, so the older ones must not be taken for the latest.
func (d *draws) save(c *call) {
	p := d.pipe
	if c.statement.Kind != sqltext.Query || c.limit > 0 || p.failed() {
		d.values = nil
		return
	}
	var rows [][]string
	p.ownInto(&rows, readDrawnSQL)
	p.expect(reply{
		then: func() { _ = json.Unmarshal([]byte(rows[0][0]), &d.values) },
		undo: func() { d.values = nil },
	})
}
