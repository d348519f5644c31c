package rewrite

import (
	"crypto/sha256"
	"fmt"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// Hooks extend the rewriter. What they return is trusted, and any may be nil.
type Hooks struct {
	// Relation returns a query to read in place of a system relation, or "".
	Relation func(t *Translation, name schema.Name) (string, error)
	// Expression sees each call, operator and cast once its arguments are translated. It
	// may overwrite the node, and then reports true.
	Expression func(t *Translation, node *pg.Node) (bool, error)
}

// Branch returns the branch that asked, and keeps the result from being shared with others.
func (t *Translation) Branch() *branch.View {
	t.ties.session = true
	return t.branch.view
}

// Space returns the prefix of the schemas that last as long as this translation's generated objects.
func (t *Translation) Space() string { return t.builder.Name }

// SharedSpace returns the schema of the tables' generated objects.
func (t *Translation) SharedSpace() string { return t.builder.Shared }

// InheritedSpace returns that of the ones which main's generation has too. It may be the same.
func (t *Translation) InheritedSpace() string { return t.builder.Inherited }

// RunningPath returns the search path under which the translation will run: the session's, or one that a function has set.
// Path is another within a definition.
func (t *Translation) RunningPath() []string {
	if t.builder.Lookup.Path != nil {
		return t.builder.Lookup.Path
	}
	return t.space.path
}

// ReadsPath says that what a hook returns looks up or prints a name by that path, so a function's copy must not run under another.
func (t *Translation) ReadsPath() {
	if t.sought != nil {
		t.sought.anything = true
	}
}

// PathTag ends the name of whatever depends on the running path. It is empty for the session's.
func (t *Translation) PathTag() string { return views.Lookup{Path: t.builder.Lookup.Path}.Tag() }

// SpaceOf returns what Space would be for another generation.
func (t *Translation) SpaceOf(generation string) string { return t.builder.NameFor(generation) }

// RequireShared is Require for an object that other generations of the catalog's Series may use.
func (t *Translation) RequireShared(name string, define func(self schema.Name) string) {
	self := schema.Name{Schema: t.builder.Shared, Name: name}
	t.builder.Require(self, func() string { return define(self) })
}

// Notes is for hooks to record what they have made in Space. It is emptied if that may be gone.
func (t *Translation) Notes() *sync.Map { return &t.space.notes }

// Text returns the client's statement, or "" within a definition.
func (t *Translation) Text() string { return t.SQL }

// Ask runs a query in the session's own transaction. It returns nil on failure.
func (t *Translation) Ask(sql string, args ...string) [][]string {
	t.ties.session = true
	return t.session.Ask(sql, args...)
}

// StoresRelations reports whether the statement reads or writes a column of type regclass.
func (t *Translation) StoresRelations() bool { return t.objects.Stores }

// NeedContext says that what a hook returns reads the branch's token.
func (t *Translation) NeedContext() { t.uses.token = true }

// Query translates a statement on a hook's behalf.
func (t *Translation) Query(sql string) (translated string, err error) {
	t.NeedContext()
	err = attempt(func() {
		inner := t.nested(t.Path)
		inner.sought = new(sought)
		translated = inner.statementText(sql)
		if inner.sought.anything {
			t.ReadsPath()
		}
		if t.Routine { // whose variables must not meet the names inside it
			translated = "TABLE " + t.requireTagged(fmt.Sprintf("query_%.8x", sha256.Sum256([]byte(sql))), func(self schema.Name, role string) string {
				return fmt.Sprintf("CREATE VIEW %[1]s WITH (security_invoker) AS %s; GRANT SELECT ON %[1]s TO %[3]s", self.SQL(), translated, role)
			}).SQL()
		}
	})
	return translated, err
}

// Require creates a relation or function among the catalog's generated objects,
// once, and returns its name. define gets that name and the branch role.
func (t *Translation) Require(name string, define func(self schema.Name, role string) string) schema.Name {
	self := schema.Name{Schema: t.builder.Name, Name: name}
	t.builder.Require(self, func() string { return define(self, t.builder.Role()) })
	return self
}

// requireTagged is Require for an object that may differ with the builder's Lookup.
func (t *Translation) requireTagged(name string, define func(self schema.Name, role string) string) schema.Name {
	self := schema.Name{Schema: t.builder.Name, Name: name + t.builder.Lookup.Tag()}
	t.builder.RequireTagged(self, func() string { return define(self, t.builder.Role()) })
	return self
}

// Spell is the function that the Expression hook must supply.
const Spell = syntax.Spell
