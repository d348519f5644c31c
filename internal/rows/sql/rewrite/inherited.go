package rewrite

// A branch that has changed its schema goes on using the translations for main's, where its changes make no
// difference. See inherited.go in package views.

import (
	"context"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// inheritance returns nil for one of main's catalogs, and for a branch's that can share nothing with that.
func (r *Rewriter) inheritance(ctx context.Context, catalog *schema.Catalog) *views.Inheritance {
	from := catalog
	for from.Series.First != "" {
		var err error
		if from, err = r.store.CatalogOf(ctx, from.Series.From); err != nil {
			return nil // which only costs time
		}
	}
	if from == catalog || len(from.Tables) == 0 || fault.Slow("inherited") {
		return nil
	}
	return views.Inherit(from, catalog)
}

// stems returns what is left of the names in a text, however they are quoted or cut short, and even as an array's type.
func stems(text string) []string {
	found := words.FindAllString(strings.ToLower(text), -1)
	for i, word := range found {
		word = strings.TrimLeft(word, "_")
		found[i] = word[:min(len(word), 40)]
	}
	return found
}

// changedStems returns one of each name that a branch has changed, or nil if some name might be written without its own.
func changedStems(h *views.Inheritance) map[string]bool {
	if h == nil {
		return nil
	}
	changed := map[string]bool{}
	for _, name := range h.Changed {
		found := stems(name)
		if len(found) == 0 || len(name) > 55 && !plainName.MatchString(strings.ToLower(name)) {
			return nil
		}
		changed[found[0]] = true
	}
	return changed
}

// namesAnything matches a text that may reach an object without its name.
var namesAnything = lazy.Compile(`(?i)\bpg_[^c]|\bpg_c[^a]|information_schema|u&|\\`)

// inherited returns the translation of a text for main's schema, if that serves the branch's own too.
func (b *Branch) inherited(ctx context.Context, key statementKey, scope Scope, doubt doubt) *Statement {
	own := key.space
	if own.changed == nil || key.temp != "" || namesAnything.MatchString(key.sql) || slices.ContainsFunc(stems(key.sql), func(stem string) bool { return own.changed[stem] }) {
		return nil
	}
	mains, err := b.rewriter.space(ctx, own.Inheritance.From, b.searchPath, nil)
	if err != nil || mains.Name != own.Inherited || !mains.names.readAlike(own.names) {
		return nil
	}
	key.space = mains
	statement, ok := b.rewriter.statements.GetIfPresent(key)
	if !ok && isQuery(key.sql) {
		defer b.within(mains)()
		statement, err = b.translate(ctx, key, scope, doubt)
		ok = err == nil
	}
	if !ok || !own.Inheritance.Meets(statement.needs) {
		return nil
	}
	return statement
}

// isQuery reports whether a text only reads or writes rows, so that to translate it changes no schema.
func isQuery(sql string) (is bool) {
	_ = attempt(func() { // its own translation reports the error
		statement := parse(sql)
		is = (syntax.WithOf(statement) != nil || statement.GetCopyStmt() != nil) && !ddl.Handles(statement)
	})
	return is
}

// within has the branch translate for another space, until the result is called.
func (b *Branch) within(s *space) (restore func()) {
	own := b.space
	b.space = s
	return func() { b.space = own }
}
