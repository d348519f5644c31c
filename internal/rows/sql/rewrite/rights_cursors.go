package rewrite

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// cursorRoles are set for the query of a cursor that a limited role opens. That role needs the rights to what the query names,
// but the functions in it run as whoever fetches.
type cursorRoles struct {
	Opener  string `json:"opener"`
	Fetcher string `json:"fetcher"` // a limited role, or ""
}

var (
	fetches    = lazy.Compile(`(?i)\b(?:FETCH|MOVE)\b|\bFOR\s+\S+\s+IN\s+[^\s(.]+\s*(?:\([^;]*\)\s*)?LOOP\b`)
	fetchLimit = lazy.Compile(`(?i)\bFETCH\s+(?:FIRST|NEXT)\s+(?:\S+\s+)?ROWS?\b`)
)

func mayFetch(code string) bool { return fetches.MatchString(fetchLimit.ReplaceAllString(code, "")) }

// cursorRoles takes the fetcher for a limited role if one of that role's definers may come both to this body and to a fetch.
func (p *program) cursorRoles() (roles cursorRoles) {
	catalog := p.t.Catalog
	opener := p.t.builder.Lookup.Limited
	if opener == "" || mayFetch(p.body) {
		return roles
	}
	roles.Opener = opener
	for _, definer := range catalog.Functions {
		if !definer.SecurityDefiner || roles.Fetcher == opener {
			continue
		}
		reached := reachedIn(catalog, []string{definer.Name.Name})
		if slices.ContainsFunc(reached, func(f *schema.Function) bool { return strings.Contains(f.Definition, p.body) }) &&
			slices.ContainsFunc(reached, func(f *schema.Function) bool { return (f == definer || !f.SecurityDefiner) && mayFetch(f.Definition) }) {
			roles.Fetcher = catalog.LimitedOwner(&definer.Object)
		}
	}
	return roles
}

func (p *program) Cursor(query func()) {
	p.cursor, p.opens = p.cursorRoles(), true
	query()
	p.cursor, p.opens = cursorRoles{}, false
}

// asFetcher follows the judging of a statement's own names, and lasts until the result is called.
func (t *Translation) asFetcher() (restore func()) {
	lookup := t.builder.Lookup
	if t.cursor.Opener != "" {
		lookup.Limited = t.cursor.Fetcher
	}
	return t.builder.Under(lookup)
}
