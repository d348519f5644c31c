package land

import (
	"context"
	"strings"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Main's event triggers fire neither in a branch nor in a merge, whose cells allow no further DDL. One may be all that
// secures a new table, or forbids a drop. So each that would have heard of the merge's statements is a conflict.

// An event is one for which an event trigger can fire.
type event struct {
	Event string `json:"event"`
	Tag   string `json:"tag"`
}

// noteEvents adds those that a statement may raise.
func (tx *transaction) noteEvents(statement string) {
	if tx.events == nil {
		tx.events = map[event]bool{}
	}
	for _, tag := range ddl.Tags(statement) {
		tx.events[event{"ddl_command_start", tag}], tx.events[event{"ddl_command_end", tag}] = true, true
		alters := tag == "ALTER TABLE"
		if strings.HasPrefix(tag, "DROP ") || strings.HasPrefix(tag, "ALTER ") && strings.Contains(statement, " DROP ") {
			tx.events[event{"sql_drop", tag}] = true
		}
		if alters && (strings.Contains(statement, " TYPE ") || strings.Contains(statement, " GENERATED ") || strings.Contains(statement, " SET EXPRESSION ")) {
			tx.events[event{"table_rewrite", tag}] = true
		}
	}
}

// noteOwnEvents adds those of what the source did, where the merge repeats that by other statements.
func (tx *transaction) noteOwnEvents(g *landingGrant) {
	view := schema.Counterpart(tx.theirs.Views, &schema.View{Object: schema.Object{OID: g.Serial}})
	switch {
	case g.Remakes():
		tx.noteEvents("DROP " + g.on)
		tx.noteEvents("CREATE " + g.on)
	case g.GivesAway && view != nil:
		tx.noteEvents("ALTER " + map[string]string{"v": "VIEW", "m": "MATERIALIZED VIEW", "f": "FOREIGN TABLE", "r": "TABLE"}[view.Kind])
	}
}

// checkEventTriggers reports the triggers that have missed them.
func (st *staging) checkEventTriggers(ctx context.Context) error {
	var events []event
	for e := range st.events {
		events = append(events, e)
	}
	for _, table := range st.found.Tables {
		if _, whole := st.whole[table.Serial()]; whole { // as after a new column with a volatile default
			events = append(events, event{"table_rewrite", "ALTER TABLE"})
		}
	}
	if events == nil {
		return nil
	}
	missed, err := ask.All[string](ctx, st.conn, `SELECT evtname::text FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
		WHERE evtenabled = 'O' AND pronamespace <> 'tine'::regnamespace AND EXISTS (
			SELECT FROM jsonb_to_recordset($1) e (event name, tag text) WHERE event = evtevent AND (evttags IS NULL OR tag = ANY (evttags))) ORDER BY 1`, events)
	for _, name := range missed {
		st.choose("event trigger "+name, "it would fire for these changes on main, and a merge does not fire it; take ours to land them without it, or make them on main yourself", false)
	}
	return err
}
