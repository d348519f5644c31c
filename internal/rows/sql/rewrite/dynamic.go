package rewrite

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/views"
)

// EXECUTE in a function runs text that exists only then, and that the rewriter
// has to see like any other. So the text is looked up among translations that
// come with the token. If it is not there, the statement fails with the text,
// and is run again with one more translation. After a commit it waits for that instead: see awaited.go.

const (
	maxMisses          = 256     // for one statement
	maxTranslationSize = 1 << 20 // for one session
	keptTranslations   = 8 << 10 // from one statement to the next
)

// translations are a session's, for its current space.
type translations struct {
	notes    []views.Note      // that they use
	bySource map[string]string // keyed by the JSON of a dynamicSQL
	encoded  string
	retrying bool // the next statement is the one that last missed
	misses   int

	alterations *alterations // of the running statement, if it has been seen to make any
	planned     planned      // if the running statement is itself a schema change
}

// dynamicSQL is what a statement has missed: the text of an EXECUTE, or else a piece of a block.
type dynamicSQL struct {
	Limited string            `json:"limited,omitempty"`
	Opens   bool              `json:"opens,omitempty"`
	Cursor  cursorRoles       `json:"cursor,omitzero"`
	Path    string            `json:"path,omitempty"` // the setting in force, which tine_run.translated adds
	Temp    []string          `json:"temp,omitempty"`
	Role    string            `json:"role,omitempty"`
	Alters  bool              `json:"alters,omitempty"` // what follows it can follow a change of the schema
	Tables  views.Transitions `json:"tables,omitzero"`

	Text       string `json:"text,omitempty"`
	Piece      int    `json:"piece,omitempty"`
	Generation string `json:"generation,omitempty"`
	// Settings are those in force where a text may add a column. The session has others by the time that it is translated.
	Settings map[string]string `json:"settings,omitempty"`
	// Custom are those and the application's own, which may differ in each run. They end the source.
	Custom map[string]string `json:"custom,omitempty"`
}

// withoutCustom returns the key of a translation that has read none of the application's settings.
func withoutCustom(source string) string {
	if before, _, found := strings.Cut(source, `, "custom": `); found {
		return before + "}"
	}
	return source
}

// lookup starts the call that finds the translation of a text.
func (t *Translation) lookup() string {
	t.space.keepsState.Store(true)
	return "tine_run.translated(" + schema.Literal(string(must(json.Marshal(dynamicSQL{Temp: t.Temp, Role: t.builder.Lookup.Role, Limited: t.builder.Lookup.Limited, Cursor: t.cursor, Opens: t.opens, Alters: t.alters, Tables: t.transitions})))) + ", "
}

// learn translates the text that a statement missed, and reports whether to run it again.
func (b *Branch) learn(ctx context.Context, source string) bool {
	known := &b.translations
	var wanted dynamicSQL
	known.misses++
	if known.misses > maxMisses || len(known.encoded) > maxTranslationSize || json.Unmarshal([]byte(source), &wanted) != nil {
		return false
	}
	release, err := b.rewriter.options.Room.reserve(ctx, wanted.Text)
	if err != nil {
		return false
	}
	defer release()
	switch a := known.alterations; {
	case a != nil && wanted.Piece > 0:
		a.variants[wanted.Piece] = append(a.variants[wanted.Piece], variant{generation: wanted.Generation})
	case a != nil:
		a.pending = append(a.pending, source) // a change needs the session's settings, which it cannot be asked for now
	default:
		var key, translated string
		t := b.detached(ctx)
		if err := attempt(func() { key, translated = t.executed(source) }); err == errAlters {
			known.alterations = &alterations{variants: map[int][]variant{}}
		} else if err != nil {
			return false
		} else {
			b.remember(key, translated)
		}
	}
	known.retrying = true
	return true
}

// detached starts on a translation while the session can be asked nothing.
func (b *Branch) detached(ctx context.Context) *Translation {
	return b.translation(ctx, Scope{Ask: askNothing}, confirmed)
}

func askNothing(string, ...string) [][]string { return nil }

func (b *Branch) remember(source, translated string) {
	known := &b.translations
	if known.bySource == nil {
		known.bySource = map[string]string{}
	}
	known.bySource[source] = translated
	known.encoded = string(must(json.Marshal(known.bySource)))
	b.sign()
}

var errAlters = errors.New("the statement changes the schema")

// executed translates the text of an EXECUTE, and returns the key to keep it under.
func (t *Translation) executed(source string) (key, translated string) {
	var wanted dynamicSQL
	_ = json.Unmarshal([]byte(source), &wanted)
	path := parsePath(wanted.Path, t.User)
	known, u := t.branch.translations.alterations, t.under(wanted.Generation, path)
	u.Enter(analysis.Piece)
	u.lasting, u.written, u.sought = true, wanted.Text, new(sought)
	u.Temp, u.alters, u.transitions = slices.Concat(t.Temp, wanted.Temp), wanted.Alters, wanted.Tables
	if known != nil {
		u.Temp = append(u.Temp, known.temp...)
		defer func() { known.temp = append(known.temp, u.result.CreatesTemp...) }()
	}
	u.builder.Lookup.Role, u.builder.Lookup.Limited, u.cursor, u.opens = wanted.Role, wanted.Limited, wanted.Cursor, wanted.Opens
	u.builder.Lookup.Hiding = u.hiding(u.Temp)
	u.setPath(path) // again, since pg_temp may now count
	temporary := u.Temp
	var texts []string
	refused := attempt(func() {
		for _, statement := range parseAll(wanted.Text) {
			texts = append(texts, deparse(statement))
		}
	})
	alters := slices.ContainsFunc(texts, func(text string) bool { return u.changesSchema(text, false) })
	if alters && known == nil {
		panic(errAlters)
	}
	refused = cmp.Or(refused, attempt(func() {
		switch {
		case !alters:
			for _, text := range texts {
				sql := u.statementText(text)
				if lacked := lackedType(sql); lacked != nil && len(texts) == 1 { // for tine_run.translated to raise
					translated = fmt.Sprintf("/*lacks %x */", lacked.Message)
				}
				translated += announced(text, withOriginal(sql, wanted.Text)) + ";"
			}
		case !wanted.Alters:
			panic(unsupported("a schema change in a trigger, view or constraint"))
		case len(texts) > 1: // each meets the schema that the last has left
			for _, text := range texts {
				translated += "EXECUTE " + u.lookup() + schema.Literal(text) + ");"
			}
			translated = "DO " + schema.Literal("BEGIN "+translated+" END")
		case t.branch.view.ReadOnly:
			translated = "SELECT tine_run.begin_write()"
		default:
			translated = u.alteration(wanted.Text, &known.began, wanted.Custom)
		}
	}))
	key = source
	if !u.readsCustom {
		key = withoutCustom(source)
	}
	if refused != nil {
		return key, "SELECT " + refusal(refused)
	}
	if needs, _ := u.needsOfTemporary(temporary); needs != "" {
		translated = fmt.Sprintf("/*needs %x */%s", needs, translated)
	}
	for _, text := range texts {
		if cursor := movedCursor(text); cursor != "" {
			translated = fmt.Sprintf("/*moves %x */%s", cursor, translated)
		}
	}
	if t.branch.Differs != nil {
		t.branch.Differs(u.builder.Differences())
	}
	u.build()
	for _, note := range u.builder.Needs().Notes() {
		if kept := &t.branch.translations.notes; !slices.ContainsFunc(*kept, note.Is) {
			*kept = append(*kept, note)
		}
	}
	return key, translated
}

// GiveUp follows a failure that the client is told of. Its next statement may be any other, which must not be taken for one that changes the schema.
func (b *Branch) GiveUp() {
	if b.AltersInside() {
		b.translations.retrying = false
	}
}

// startStatement keeps a few translations for statements that cannot be run again, such as COPY.
func (b *Branch) startStatement() {
	known := &b.translations
	if known.retrying {
		known.retrying = false
		return
	}
	known.misses, known.planned = 0, planned{}
	if len(known.encoded) > keptTranslations || known.alterations != nil {
		*known = translations{}
		b.sign()
	}
}
