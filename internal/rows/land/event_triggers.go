package land

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Main's event triggers do not fire in a branch. One may be all that secures a new table, forbids a drop, or tells a service to reload.
// A merge fires those that listen to every command and only tell of it. Its cells allow no further DDL, and it repeats some changes
// by other statements than the source's. So any trigger that fails, picks its tags, or misses a change is a conflict.

// An event is one for which an event trigger can fire.
type event struct {
	Event  string `json:"event"`
	Tag    string `json:"tag"`
	Raised bool   `json:"raised"` // for the triggers to hear
}

// noteEvents adds those that a statement would raise, if it did not run in silence.
func (tx *transaction) noteEvents(statement string) { tx.addEvents(statement, false) }

func (tx *transaction) addEvents(statement string, raised bool) {
	if tx.events == nil {
		tx.events = map[event]bool{}
	}
	for _, tag := range ddl.Tags(statement) {
		tx.events[event{"ddl_command_start", tag, raised}], tx.events[event{"ddl_command_end", tag, raised}] = true, true
		alters := tag == "ALTER TABLE"
		if strings.HasPrefix(tag, "DROP ") || strings.HasPrefix(tag, "ALTER ") && strings.Contains(statement, " DROP ") {
			tx.events[event{"sql_drop", tag, raised}] = true
		}
		if alters && (strings.Contains(statement, " TYPE ") || strings.Contains(statement, " GENERATED ") || strings.Contains(statement, " SET EXPRESSION ")) {
			tx.events[event{"table_rewrite", tag, raised}] = true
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

// listen decides whether the merge's statements fire the triggers. All of them fire or none, so a choice to pass one silences the rest.
func (st *staging) listen(ctx context.Context) error {
	if st.silent {
		return nil
	}
	result, _ := st.conn.Query(ctx, script("event_triggers"))
	triggers, err := pgx.CollectRows(result, pgx.RowToStructByPos[struct {
		Name                  string
		HearsAll, NamesATable bool
		Bodies                []*string
	}])
	for _, t := range triggers {
		meddles := t.NamesATable && (t.HearsAll || st.bringsCode) // what it writes could meet the source's rows, or run its code
		// One that can forbid or alter may decide by what only the source's own statements would have shown it.
		judges := t.HearsAll && slices.ContainsFunc(t.Bodies, func(body *string) bool { return body == nil || ddl.MayIntervene(*body) })
		if meddles || judges || st.choices[branch.ConflictID(branch.Schema, "", "event trigger "+t.Name, unfired)] != "" {
			st.listening = false
			return err
		}
		st.listening = st.listening || t.HearsAll
	}
	return err
}

// heed has the merge start again in silence if a statement has failed while they listened. It then finds whose fault that was.
func (tx *transaction) heed(err error) error {
	barred := tx.conn.takeNotice(barredKey) != ""
	if tx.listening && (barred || refusalBy(err) != nil) {
		tx.silent = true
		return errAgain
	}
	return err
}

const unfired = "it would fire for these changes on main, and this merge cannot fire it; take ours to land them without it, or make them on main yourself"

// checkEventTriggers reports the triggers that have missed them, or that may have been meant for the source's own statements.
func (st *staging) checkEventTriggers(ctx context.Context) error {
	var events []event
	for e := range st.events {
		events = append(events, e)
	}
	for _, table := range st.found.Tables {
		if _, whole := st.whole[table.Serial()]; whole { // as after a new column with a volatile default
			events = append(events, event{Event: "table_rewrite", Tag: "ALTER TABLE"})
		}
	}
	if events == nil {
		return nil
	}
	missed, err := ask.All[string](ctx, st.conn, `SELECT evtname::text FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
		WHERE evtenabled = 'O' AND pronamespace <> 'tine'::regnamespace AND EXISTS (
			SELECT FROM jsonb_to_recordset($1) e (event name, tag text, raised bool)
			WHERE event = evtevent AND (evttags IS NULL AND NOT raised OR tag = ANY (evttags))) ORDER BY 1`, events)
	for _, name := range missed {
		st.choose("event trigger "+name, unfired, false)
	}
	return err
}
