package views

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Prefix starts the name of every schema of generated objects.
const Prefix = "tine_g_"

// A Space holds the objects generated for one catalog under one search path.
//
// An object is made when a statement first needs it, in one transaction with all
// that it calls, and never changes. A space's schemas may be dropped at any
// time: a statement that then misses an object starts again with a new Space.
type Space struct {
	Name string // of its schema. Copies of the user's functions go in schemas whose names extend it.
	// Shared is the schema of its tables' objects. All generations of a Series have the same: see Builder.share.
	Shared string
	// Inherited is the schema of those that a branch's changes have left as they were, or else Shared.
	Inherited   string
	Inheritance *Inheritance // or nil
	Catalog     *schema.Catalog

	runtime *Runtime
	suffix  string
	built   sync.Map      // each object, without its definition, by the name under which it was required
	turn    chan struct{} // held to create objects
}

// Space returns a space in which nothing is known to exist yet.
func (r *Runtime) Space(catalog *schema.Catalog, inheritance *Inheritance, path []string) *Space {
	s := &Space{Catalog: catalog, Inheritance: inheritance, runtime: r, turn: make(chan struct{}, 1), suffix: "_" + digest(templatesRevision(), path, catalog.Era)}
	s.Name, s.Shared = s.NameFor(catalog.Generation), s.NameFor(cmp.Or(catalog.Series.First, catalog.Generation))
	s.Inherited = s.Shared
	if inheritance != nil {
		s.Inherited = s.NameFor(inheritance.From.Generation)
	}
	return s
}

// NameFor returns the Name of another generation's space, under the same search path.
func (s *Space) NameFor(generation string) string { return Prefix + generation + s.suffix }

// Names reports whether a message names a schema of this space, or of another generation's on which it may rely.
func (s *Space) Names(message string) bool { return strings.Contains(message, s.suffix) }

// Admit lets the role use a catalog's schemas, which a statement may name although it needs no generated object.
func (r *Runtime) Admit(ctx context.Context, catalog *schema.Catalog) error {
	_, err := r.store.Pool().Exec(ctx, render("usage", map[string]any{"Role": Role(r.store), "Users": catalog.Schemas}))
	return err
}

// A Translator points the user's SQL at a branch's objects. It panics with an
// error for what a branch cannot run.
type Translator interface {
	// Statement translates a query, whose $1 is a row of a table.
	Statement(sql string, given *schema.Table) string
	// Expression translates one of the schema's, which may be a table's. column spells each reference to a column or a row, given its parts; a star is empty.
	Expression(sql string, of *schema.Table, column func(reference []string) string) string
	// Call translates an expression that has no columns, under the session's search path.
	Call(sql string) string
	// SideIndex returns what stands in for an index, if a branch has added it to one of main's tables and it can have one.
	SideIndex(of *schema.Table, index schema.Index) (SideIndex, bool)
	// Trigger reads the definition of one of a table's triggers.
	Trigger(trigger schema.Trigger) Trigger
	// Edits reports whether a trigger function does nothing but assign columns of its row, with no query, and returns their names in lower case.
	Edits(function schema.Name) (columns []string, only bool)
	// TriggerFunction names a copy of a trigger function that takes TriggerParameters.
	TriggerFunction(function schema.Name, row string, tables Transitions, deferred bool) string
}

// A Builder collects the objects that one statement needs. Its methods panic
// with the errors of its Translator.
type Builder struct {
	*Space
	Lookup Lookup          // for what is being translated
	Tables []*schema.Table // that it has been asked about; an object that was built before may read others
	Singly int             // the rows that a statement writes before the rest go as sets, or negative if none do
	Payer  ddl.Payer
	// Shaped, if set, reports whether the server has some tables' columns yet. If not, Build returns an UnshapedError.
	Shaped func(needs func(table int64) bool) bool
	// Waits, if set, is called before Build starts to wait for a lock of main's.
	Waits      func()
	translator Translator
	started    map[schema.Name]*object // by the name under which each was required
	objects    []*object               // each after those that it names outside a function body
	orders     map[int64]actionOrder   // by the table's ID
	needs      Needs                   // of the object that is being defined, or else of the statement
}

type object struct {
	schema.Name
	required   schema.Name
	definition string // empty while it is being defined
	recursive  bool   // its name was asked for meanwhile
	needs      Needs
}

// Builder starts on a statement.
func (s *Space) Builder(translator Translator) *Builder {
	return &Builder{Space: s, translator: translator, started: map[schema.Name]*object{}, orders: map[int64]actionOrder{}, needs: Needs{}}
}

// Role names the role that must be granted what a statement uses.
func (b *Builder) Role() string { return Role(b.runtime.store) }

// A Lookup is how names are found, and as whom, where that differs from a Space's own way. It holds
// for all that a statement calls or fires, so those have objects of their own.
type Lookup struct {
	Path    []string // that a function has set, or nil
	Hiding  []string // the session's temporary relations that have the names of others, sorted
	Role    string   // as whom PostgreSQL would run the code, if row security binds them; see schema.Catalog.BoundOwner
	Limited string   // likewise, if they lack some right; see schema.Catalog.LimitedOwner
}

// Tag ends the names of objects that depend on it. It is empty for the zero Lookup.
func (l Lookup) Tag() string {
	if l.Path == nil && l.Hiding == nil && l.Role == "" && l.Limited == "" {
		return ""
	}
	return "_" + digest(l)
}

// Under sets Lookup until the result is called.
func (b *Builder) Under(l Lookup) (restore func()) {
	before := b.Lookup
	b.Lookup = l
	return func() { b.Lookup = before }
}

// AsOwnerOf sets Lookup.Role likewise, for code that runs as an object's owner.
func (b *Builder) AsOwnerOf(o *schema.Object) (restore func()) {
	l := b.Lookup
	l.Role, l.Limited = b.Catalog.BoundOwner(o), b.Catalog.LimitedOwner(o)
	return b.Under(l)
}

// Require makes sure that a relation or function will exist, calling define for
// its DDL unless it is known to. It is the same under any Lookup.
func (b *Builder) Require(name schema.Name, define func() string) {
	defer b.Under(Lookup{})()
	b.RequireTagged(name, define)
}

// RequireTagged is Require for an object whose name takes account of Lookup.Tag.
func (b *Builder) RequireTagged(name schema.Name, define func() string) {
	b.needs[need{}] = true
	b.require(name, func(o *object) { o.definition = define() })
}

// require returns the object's name, which define may change unless it is recursive.
func (b *Builder) require(name schema.Name, define func(*object)) schema.Name {
	if built, ok := b.built.Load(name); ok {
		maps.Copy(b.needs, built.(*object).needs)
		return built.(*object).Name
	}
	if o := b.started[name]; o != nil {
		o.recursive = o.recursive || o.definition == ""
		maps.Copy(b.needs, o.needs)
		if o.recursive { // so its needs are not known yet
			b.needs[need{}] = true
		}
		return o.Name
	}
	o := &object{Name: name, required: name, needs: Needs{}}
	b.started[name] = o
	done, before, outer := false, len(b.objects), b.needs
	b.needs = o.needs
	defer func() {
		b.needs = outer
		maps.Copy(outer, o.needs)
		if !done { // what was defined meanwhile may call this object
			for _, undone := range b.objects[before:] {
				delete(b.started, undone.required)
			}
			b.objects = b.objects[:before]
			delete(b.started, name)
		}
	}()
	define(o)
	b.objects, done = append(b.objects, o), true
	return o.Name
}

// share requires one of a table's objects. A schema change leaves most of those as they were, so each is named for its
// own definition, which has the names of all that it uses, and for the columns that a star in it stands for. One
// that uses itself must have its name before that, and so is named for the generation.
func (b *Builder) share(stem, identity string, t *schema.Table, define func(self string) string) schema.Name {
	name := schema.Name{Schema: b.Shared, Name: stem + "_" + digest(identity+b.Lookup.Tag(), b.Catalog.Generation)}
	self := name.Schema + "." + name.Name
	return b.require(name, func(o *object) {
		o.needs[need{table: t.ID}] = true
		o.definition = define(self)
		if o.recursive {
			return
		}
		fields := make([]string, len(t.Columns))
		for i, c := range t.Columns {
			fields[i] = c.Field + " " + ddl.Root(&c).Stored
		}
		o.Name.Name = stem + "_" + digest(strings.NewReplacer(self, "", bodyQuote, "").Replace(o.definition), fields)
		if b.Inheritance.Meets(o.needs) {
			o.Schema = b.Inherited
		}
		o.definition = strings.ReplaceAll(o.definition, self, o.Schema+"."+o.Name.Name)
	})
}

// An UnshapedError means that a row host has yet to follow main's change to the columns of a table that Needs picks.
type UnshapedError struct{ Needs func(table int64) bool }

func (*UnshapedError) Error() string { return "the row host has not caught up with main's schema" }

// mayUse reports whether any of the objects to be made may name a table's side tables.
func (b *Builder) mayUse(table int64) bool {
	return slices.ContainsFunc(b.objects, func(o *object) bool { return o.needs[need{}] || o.needs[need{table: table}] }) ||
		slices.ContainsFunc(b.Tables, func(t *schema.Table) bool { return t != nil && t.ID == table })
}

// Build creates the required objects that no node has created yet.
func (b *Builder) Build(ctx context.Context) error {
	if len(b.objects) == 0 {
		return nil
	}
	if b.Shaped != nil && !b.Shaped(b.mayUse) {
		return &UnshapedError{b.mayUse}
	}
	err := b.createInTurn(ctx)
	if isLocked(err) {
		err = b.outwait(ctx, err)
	}
	if err != nil {
		return fmt.Errorf("generating a branch's views: %w", err)
	}
	b.objects = nil
	return nil
}

// outwait repeats an attempt that has met main's lock on a table. Each attempt takes one of the node's few connections, and a lock that
// all of a series' builders need. So a node makes one such at a time, and the more builders wait, the sooner any attempt gives way.
func (b *Builder) outwait(ctx context.Context, failure error) error {
	r := b.runtime
	r.blocked.Add(1)
	defer r.blocked.Add(-1)
	if b.Waits != nil {
		b.Waits()
	}
	patience, cancel := context.WithTimeout(ctx, buildPatience)
	defer cancel()
	for isLocked(failure) && r.retrying.Acquire(patience, 1) == nil {
		failure = b.createInTurn(ctx)
		if isLocked(failure) {
			retry.Sleep(patience, retryPause)
		}
		r.retrying.Release(1)
	}
	return failure
}

func (r *Runtime) lockWait() time.Duration {
	return max(time.Millisecond, longestLockWait/time.Duration(max(1, r.blocked.Load())))
}

// createInTurn lets one of a node's sessions ask the server. Siblings come to a table together,
// and each would otherwise open a connection, only to queue there and find the work done.
func (b *Builder) createInTurn(ctx context.Context) error {
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if !slices.ContainsFunc(b.objects, b.mayLack) {
		return nil
	}
	if err := b.create(ctx); err != nil {
		return err
	}
	for _, o := range b.objects {
		b.built.Store(o.required, &object{Name: o.Name, needs: o.needs})
	}
	return nil
}

func (s *Space) mayLack(o *object) bool {
	built, ok := s.built.Load(o.required)
	return !ok || built.(*object).Name != o.Name
}

const (
	buildPatience   = 30 * time.Second
	longestLockWait = 100 * time.Millisecond
	retryPause      = 5 * time.Millisecond
)

func isLocked(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == sqlstate.LockNotAvailable
}

// create locks side tables in no set order. So it lets go of them all before a wait could end in a deadlock with main's DDL.
func (b *Builder) create(ctx context.Context) error {
	return b.runtime.exclusively(ctx, ddl.Making, b.Shared, func(tx pgx.Tx) error {
		if err := b.stayInEra(ctx, tx); err != nil {
			return err
		}
		existing, err := b.existing(ctx, tx)
		lacked := func(o *object) bool {
			return o.Schema == b.Inherited && !slices.Contains(existing, o.Schema+"."+o.Name.Name)
		}
		if err == nil && b.Inherited != b.Shared && slices.ContainsFunc(b.objects, lacked) { // a sibling may be making it
			if err = lockName(ctx, tx, b.Inherited); err == nil {
				existing, err = b.existing(ctx, tx)
			}
		}
		if err != nil {
			return err
		}
		var script strings.Builder
		for _, o := range b.objects {
			if !slices.Contains(existing, o.Schema) {
				existing = append(existing, o.Schema)
				script.WriteString(render("schema", map[string]any{"Name": o.Schema, "Role": b.Role(), "Users": b.Catalog.Schemas}))
			}
			if qualified := o.Schema + "." + o.Name.Name; !slices.Contains(existing, qualified) {
				existing = append(existing, qualified)
				script.WriteString(o.definition + ";\n")
			}
		}
		if script.Len() == 0 {
			return nil
		}
		if _, err := tx.Exec(ctx, fmt.Sprintf("SET LOCAL lock_timeout = %d;", b.runtime.lockWait().Milliseconds())+b.withOwnModifiers(script.String())); err != nil {
			return err
		}
		return b.pay(ctx, tx)
	})
}

// pay charges for what has been made, if the statement uses a table that a branch has made or widened. Objects that serve siblings too are free.
func (b *Builder) pay(ctx context.Context, making pgx.Tx) error {
	own := func(t *schema.Table) bool {
		return t != nil && (t.Private || slices.ContainsFunc(t.Columns, func(c schema.Column) bool { return c.Extra }))
	}
	switch {
	case !slices.ContainsFunc(b.Tables, own):
		return nil
	case b.Inherited == b.Shared:
		return b.Payer.Pay(ctx, making, "")
	}
	return b.Payer.Pay(ctx, making, b.Inherited)
}

// existing lists those of the required objects that exist, and of their schemas.
func (b *Builder) existing(ctx context.Context, tx pgx.Tx) ([]string, error) {
	schemas, names := make([]string, len(b.objects)), make([]string, len(b.objects))
	for i, o := range b.objects {
		schemas[i], names[i] = o.Schema, o.Name.Name
	}
	result, _ := tx.Query(ctx, file("existing"), schemas, names)
	return pgx.CollectRows(result, pgx.RowTo[string])
}

// stayInEra keeps main from moving a type until tx ends. If it already has, the space counts as dropped.
func (s *Space) stayInEra(ctx context.Context, tx pgx.Tx) error {
	var current bool
	err := tx.QueryRow(ctx, `SELECT tine.stay_in($1)`, s.Catalog.Era).Scan(&current)
	if err == nil && !current {
		return &pgconn.PgError{Severity: "ERROR", Code: sqlstate.UndefinedSchema, Message: fmt.Sprintf("schema %s is of an era that has ended", s.Name)}
	}
	return err
}
