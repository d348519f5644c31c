package session

// Main's SQL is not rewritten, so its code cannot tell the door what it does to a session. The door reads that code instead.
// Whatever it misses is still undone before the backend serves another client: see state.adopt.

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/conns"
)

// unreadable are the effects that no capture can find.
const unreadable = sqltext.Pins | unnamedSettings

// unnamedSettings are those after which a backend may have custom settings whose names nobody knows.
const unnamedSettings = sqltext.Defines | sqltext.RunsText

// anywhere stands for the name of code that a statement can reach without naming anything, as by an operator or a cast.
const anywhere = ""

// written marks the name of a table whose code runs only when it is written.
const written = ">"

// byDDL stands for the name of an event trigger.
const byDDL = written + anywhere

// traces is what main's functions, views, triggers and defaults may leave in a session. It never changes.
type traces struct {
	any     bool                      // so any statement may
	bakes   bool                      // see bakingCodeSQL
	litters bool                      // see litteringCodeSQL
	custom  []string                  // the custom settings that they name, sorted
	read    map[string][]string       // the settings that they read, as sqltext.Reads lists them, by each name through which they are reached
	hidden  map[string]sqltext.Effect // the unreadable ones, by each name through which they are reached
	drawing []string                  // sorted; see drawingCodeSQL
	stamp   string                    // of the functions, from before they were read; see functionsStampSQL
	schema  string                    // likewise of the rest; see schemaStampSQL
}

// isTidy reports whether no code leaves anything in a session, or in a plan.
func (t *traces) isTidy() bool { return !t.any && !t.bakes && !t.litters && len(t.hidden) == 0 }

type namedCode struct{ Name, Text string }

// impatient keeps main's clients from waiting behind a migration that has locked what is to be printed.
var impatient = pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL lock_timeout = '100ms'; SET LOCAL jit = off"}

func readCode(ctx context.Context, db *conns.Pool, sql string, args ...any) (code []namedCode, _ error) {
	err := pgx.BeginTxFunc(ctx, db, impatient, func(tx pgx.Tx) (err error) {
		rows, _ := tx.Query(ctx, sql, args...)
		code, err = pgx.CollectRows(rows, pgx.RowToStructByPos[namedCode])
		return err
	})
	return code, err
}

func loadTraces(ctx context.Context, db *conns.Pool) (*traces, error) {
	t := &traces{read: map[string][]string{}, hidden: map[string]sqltext.Effect{}}
	if err := db.QueryRow(ctx, "SELECT ("+functionsStampSQL+"), ("+schemaStampSQL+"), ("+bakingCodeSQL+"), ("+litteringCodeSQL+"), ("+drawingCodeSQL+")").
		Scan(&t.stamp, &t.schema, &t.bakes, &t.litters, &t.drawing); err != nil {
		t.drawing = []string{anywhere}
		return t, err
	}
	slices.Sort(t.drawing)
	stateful, err := readCode(ctx, db, statefulCodeSQL, sqltext.TextRunners)
	for _, code := range stateful {
		effect, custom := sqltext.Code(code.Text)
		t.any, t.custom = t.any || effect&^sqltext.RunsText != 0, append(t.custom, custom...)
		t.addReads(code.Name, sqltext.Reads(code.Text))
		t.add(code.Name, effect&unreadable)
	}
	slices.Sort(t.custom)
	t.custom = slices.Compact(t.custom)
	if err != nil || len(t.hidden)+len(t.read) == 0 {
		return t, err
	}
	uses, err := readCode(ctx, db, codeUsesSQL)
	for grown := true; grown; {
		grown = false
		for _, code := range uses {
			grown = t.add(code.Name, t.reached(code.Text)) || grown
			grown = t.addReads(code.Name, t.readsOf(code.Text, false)) || grown
		}
	}
	return t, err
}

// add reports whether the effect is news.
func (t *traces) add(name string, effect sqltext.Effect) bool {
	news := effect&^t.hidden[name] != 0
	if news {
		t.hidden[name] |= effect
	}
	return news
}

// addReads reports whether any of the settings is news.
func (t *traces) addReads(name string, settings []string) (news bool) {
	for _, setting := range settings {
		if !slices.Contains(t.read[name], setting) {
			t.read[name], news = append(t.read[name], setting), true
		}
	}
	return news
}

// readsOf returns the settings that are read by all that a text names.
func (t *traces) readsOf(text string, writes bool) (settings []string) {
	if len(t.read) == 0 {
		return nil
	}
	for name := range codeNames(text, writes) {
		settings = append(settings, t.read[name]...)
	}
	return settings
}

// allReads returns those that any code reads.
func (t *traces) allReads() []string { return slices.Concat(slices.Collect(maps.Values(t.read))...) }

// reached returns the unreadable effects of all that a text names.
func (t *traces) reached(text string) (effect sqltext.Effect) {
	if len(t.hidden) == 0 {
		return 0
	}
	for name := range codeNames(text, false) {
		effect |= t.hidden[name]
	}
	return effect
}

// mayDraw reports whether a text names what may use a sequence when it is read.
func (t *traces) mayDraw(text string) bool {
	if len(t.drawing) == 0 || t.drawing[0] == anywhere {
		return len(t.drawing) > 0
	}
	for name := range sqltext.Names(text) {
		if _, found := slices.BinarySearch(t.drawing, name); found {
			return true
		}
	}
	return false
}

// codeNames yields the names by which a text may reach code. writes says that it may write any table that it names.
func codeNames(text string, writes bool) iter.Seq[string] {
	return func(yield func(string) bool) {
		for name := range sqltext.Names(text) {
			writes = writes || slices.Contains([]string{"insert", "update", "delete", "merge", "copy", "truncate"}, name)
			if !yield(name) || writes && !yield(written+name) {
				return
			}
		}
	}
}
