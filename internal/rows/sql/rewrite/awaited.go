package rewrite

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/control"
)

// Once a procedure has committed, it cannot be run again for the text of an EXECUTE. So it waits in tine_run.await
// while the door translates the text. A change of the schema needs the session itself, and is refused before the first commit.
// Other code waits too if a rollback would not undo what it has done: see tine_run.should_await.

// Awaits reports whether a notice asks for a translation, or for a sequence's position. One that the user's code raises does not.
func Awaits(notice *pgproto3.ErrorResponse) bool {
	return notice.Code == codeAwaits && (raisedBy(notice, "await") || raisedBy(notice, "setval"))
}

func raisedBy(notice *pgproto3.ErrorResponse, function string) bool {
	return strings.HasPrefix(notice.Where, "PL/pgSQL function tine_run."+function+"(")
}

// Answer gives the session what such a notice asks for. If it fails, the session is still waiting.
func (b *Branch) Answer(ctx context.Context, notice *pgproto3.ErrorResponse, committed bool) error {
	pid, ticket, _ := strings.Cut(notice.Message, " ")
	deliver := b.rewriter.runtime.Deliver
	if notice.Hint == "frozen" {
		deliver = b.rewriter.runtime.DeliverFrozen
	}
	if raisedBy(notice, "setval") {
		put, err := b.rewriter.store.TryPosition(ctx, b.view.Branch, notice.Detail)
		if err != nil {
			return err
		}
		return deliver(ctx, pid, ticket, strconv.FormatBool(put))
	}
	if !committed {
		return deliver(ctx, pid, ticket, b.translateMeanwhile(ctx, notice.Detail))
	}
	var wanted dynamicSQL
	if err := json.Unmarshal([]byte(notice.Detail), &wanted); err != nil {
		return err
	}
	release, err := b.rewriter.options.Room.reserve(ctx, wanted.Text)
	if err != nil {
		return err
	}
	defer release()
	apart := *b
	apart.translations = translations{}
	var translated string
	err = attempt(func() { _, translated = apart.detached(ctx).executed(notice.Detail) })
	if errors.Is(err, errAlters) {
		translated = "SELECT " + refusal(errExecutesAfterCommit)
	} else if err != nil {
		return err
	}
	return deliver(ctx, pid, ticket, translated)
}

// translateMeanwhile answers a statement that has not committed. It must still be run again if the text needs the session's help.
func (b *Branch) translateMeanwhile(ctx context.Context, source string) string {
	const again = "again"
	known, s := &b.translations, b.space
	if known.alterations != nil || s == nil {
		return again
	}
	release, err := b.rewriter.options.Room.reserve(ctx, source)
	if err != nil {
		return again
	}
	defer release()
	needs := func() [5]bool {
		return [...]bool{s.bakes.Load(), s.databases.Load(), s.codeClock.Load(), s.codeDay.Load(), s.prepares.Load()}
	}
	before := needs()
	var key, translated string
	err = attempt(func() { key, translated = b.detached(ctx).executed(source) })
	if err != nil || needs() != before {
		return again
	}
	if len(known.encoded) <= keptTranslations {
		b.remember(key, translated)
	}
	return translated
}

var (
	altersSchema       = lazy.Compile(`(?i)\b(?:CREATE|ALTER|DROP)\s+(?:OR\s+REPLACE|UNIQUE|UNLOGGED|TABLE|INDEX|VIEW|MATERIALIZED|SCHEMA|SEQUENCE|TYPE|DOMAIN|FUNCTION|PROCEDURE|TRIGGER)\b|\bREFRESH\s+MATERIALIZED\b`)
	drawsRandom        = lazy.Compile(`(?i)(?:\b|\\[nrt])(?:random|random_normal|array_sample|array_shuffle|normal_rand)\b|tablesample`) // in SQL or JSON
	temporaryKinds     = lazy.Compile(`(?i)\bCREATE\s+(?:LOCAL\s+)?TEMP`)
	mayCommit          = lazy.Compile(`(?i)\b(?:commit|call)\b`)
	commentsAndStrings = lazy.Compile(`--.*|(?s:/\*.*?\*/)|'[^']*'`)
	afterCommit        = lazy.Compile(`(?is)\bcommit\s*;.*`)
)

// MayDrawRandom reports whether a statement may call random() or its kin. Code is taken to reach every
// table, view and type, each text that the session has executed, and any function that those name.
func (b *Branch) MayDrawRandom(sql string, s *Statement) bool {
	if !s.RunsCode {
		return drawsRandom.MatchString(sql)
	}
	described, _ := json.Marshal([]any{b.catalog.Tables, b.catalog.Views, b.catalog.Types}) // as they are stored
	code := strings.ToLower(sql + b.translations.encoded + string(described))
	named := slices.DeleteFunc(slices.Clone(b.catalog.Functions), func(f *schema.Function) bool {
		name := strings.ToLower(f.Name.Name)
		return plainName.MatchString(name) && !strings.Contains(code, name) // another may be spelled with escapes
	})
	return drawsRandom.MatchString(code) || slices.ContainsFunc(named, func(first *schema.Function) bool {
		return slices.ContainsFunc(reachedIn(b.catalog, []string{first.Name.Name}), func(f *schema.Function) bool { return drawsRandom.MatchString(f.Definition) })
	})
}

// SetsSeed reports whether a statement is a SET seed.
func SetsSeed(sql string) (sets bool) {
	_ = attempt(func() { sets = control.Seed(parse(sql).GetVariableSetStmt()) != "" }) // one that cannot be parsed is not run
	return sets
}

// SeedsByClause reports whether some function seeds random() by a SET clause, of which no notice tells.
func (b *Branch) SeedsByClause() bool {
	return slices.ContainsFunc(b.catalog.Functions, func(f *schema.Function) bool { return strings.Contains(f.Definition, "\n SET seed TO ") })
}

// altersAfterCommit reports whether a body may call, after a commit, a function that changes the schema. Only words can
// tell what that will execute. One that makes temporary objects is taken to change no others.
func (p *program) altersAfterCommit() bool {
	first := mayCommit.FindStringIndex(p.body)
	if first == nil {
		return false
	}
	after := p.body[first[0]:]
	if loop := loops.FindString(p.body); mayCommit.MatchString(loop) {
		after += loop
	}
	var names []string
	for _, call := range called.FindAllStringSubmatch(after, -1) {
		names = append(names, identifiers(call[1])...)
	}
	var reached []*schema.Function
	for code, known := after, -1; known < len(reached); {
		known, names = len(reached), append(names, triggered(p.t.Catalog, code)...)
		reached, code = reachedIn(p.t.Catalog, names), ""
		for _, f := range reached {
			code += bodyOf(f)
		}
	}
	commits := func(f *schema.Function) bool { return f.Kind == "p" && endsTransaction.MatchString(bodyOf(f)) }
	executes := slices.ContainsFunc(reached, func(f *schema.Function) bool { return buildsQuery.MatchString(bodyOf(f)) })
	alters := func(code string) bool {
		if !executes { // its strings are only data
			code = commentsAndStrings.ReplaceAllString(code, " ")
		}
		return altersSchema.MatchString(code) && !temporaryKinds.MatchString(code)
	}
	if p.commits && executes && alters(afterCommit.FindString(p.body)) { // it may pass the text on
		return true
	}
	return (p.commits || slices.ContainsFunc(reached, commits)) &&
		(slices.ContainsFunc(reached, func(f *schema.Function) bool { return !commits(f) && alters(bodyOf(f)) }) || executes && executesUnknown(p.body, reached))
}
