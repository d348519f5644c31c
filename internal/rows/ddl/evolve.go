package ddl

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/schema"
)

// evolution derives a branch's next generation from a trial, and makes what it needs in the user's database.
type evolution struct {
	Request
	*statement
	*trial
	tx     pgx.Tx
	change *Change
	taken  map[uint32]bool // the numbers that no new object may have

	next     *schema.Catalog
	first    []Step // under the old generation
	opening  []Step // Tine's own, before all others
	trusted  []Step
	rebuilds []rebuild
	rekeys   bool // some of those are for a changed enum
	attached *attachment
	fills    []*schema.View
	last     []Step // under the new one
}

func (e *evolution) changesNothing() bool {
	return reflect.DeepEqual(e.before, e.after) && len(e.restarted) == 0 && e.converted == 0 && e.trial.refreshed == 0 && e.grant == nil && e.reassigned == 0 &&
		e.created.Name == "" && !e.dropsExtensions
}

func (e *evolution) run(ctx context.Context) (err error) {
	if err := e.checkLabelUse(ctx); err != nil {
		return err
	}
	next := *e.Catalog
	e.next = &next
	if e.grant != nil {
		if err := e.recordGrants(ctx); err != nil {
			return err
		}
	}
	if err := e.schemas(ctx); err != nil {
		return err
	}
	e.extensions()
	if err := evolve(ctx, e, func(c *schema.Catalog) *[]*schema.Type { return &c.Types }, e.evolveType); err != nil {
		return err
	}
	if err := evolve(ctx, e, func(c *schema.Catalog) *[]*schema.Sequence { return &c.Sequences }, e.evolveSequence); err != nil {
		return err
	}
	if err := evolve(ctx, e, func(c *schema.Catalog) *[]*schema.Function { return &c.Functions }, evolveFunction); err != nil {
		return err
	}
	if err := evolve(ctx, e, func(c *schema.Catalog) *[]*schema.View { return &c.Views }, e.evolveView); err != nil {
		return err
	}
	if err := evolve(ctx, e, func(c *schema.Catalog) *[]*schema.Table { return &c.Tables }, e.evolveTable); err != nil {
		return err
	}
	if err := e.followTypes(ctx); err != nil {
		return err
	}
	e.next.Grants = FollowGrants(e.next.Grants, e.Catalog, e.next)
	if err := e.recordFreedSequences(ctx); err != nil {
		return err
	}
	if err := e.recordBirths(ctx); err != nil {
		return err
	}
	return e.assemble(ctx)
}

// evolve carries one kind of object into the next generation. It calls adapt on
// a copy of each that is new or changed, with the trial's two and the branch's own.
func evolve[S any, T interface {
	*S
	schema.Described
}](ctx context.Context, e *evolution, list func(*schema.Catalog) *[]T, adapt func(ctx context.Context, next, original, before, after T) error) error {
	objects := slices.Clone(*list(e.Catalog))
	originals := map[T]T{}
	for _, before := range *list(e.before) {
		if i := slices.IndexFunc(objects, func(o T) bool { return o.Head().Name == before.Head().Name && signature(o) == signature(before) }); i >= 0 {
			originals[before] = objects[i]
			if schema.Counterpart(*list(e.after), before) == nil {
				objects = slices.Delete(objects, i, i+1)
			}
		}
	}
	for _, after := range *list(e.after) {
		before := schema.Counterpart(*list(e.before), after)
		if _, restarted := e.restarted[after.Head().OID]; reflect.DeepEqual(before, after) && !restarted && after.Head().OID != e.converted && after.Head().OID != e.trial.refreshed && after.Head().OID != e.reassigned {
			continue
		}
		next, original := T(new(S)), originals[before]
		*next = *after
		if original != nil {
			next.Head().OID, next.Head().Origin = original.Head().OID, original.Head().Origin
			objects[slices.Index(objects, original)] = next
		} else {
			oid, err := e.newOID(ctx)
			if err != nil {
				return err
			}
			next.Head().OID, objects = oid, append(objects, next)
		}
		if slices.ContainsFunc(e.Catalog.Views, func(v *schema.View) bool { return v.Kind == "f" && v.Name == next.Head().Name }) {
			return failure("42P07", "relation %q already exists", next.Head().Name.Name)
		}
		*list(e.next) = objects
		if err := adapt(ctx, next, original, before, after); err != nil {
			return err
		}
	}
	*list(e.next) = objects
	return nil
}

func (e *evolution) schemas(ctx context.Context) (err error) {
	e.next.Schemas = slices.DeleteFunc(slices.Clone(e.Catalog.Schemas), func(n *schema.Namespace) bool {
		return hasSchema(e.before, n.Name) && !hasSchema(e.after, n.Name)
	})
	for _, after := range e.after.Schemas {
		next := &schema.Namespace{Name: after.Name, Comment: after.Comment}
		i := slices.IndexFunc(e.before.Schemas, func(n *schema.Namespace) bool { return n.OID == after.OID })
		if i >= 0 && (*e.before.Schemas[i] == *after || !hasSchema(e.Catalog, e.before.Schemas[i].Name)) {
			continue
		} else if i >= 0 {
			next.OID = findSchema(e.Catalog, e.before.Schemas[i].Name).OID
		} else if next.OID, err = e.newOID(ctx); err != nil {
			return err
		}
		e.next.Schemas = append(slices.DeleteFunc(e.next.Schemas, func(n *schema.Namespace) bool { return n.OID == next.OID }), next)
	}
	return nil
}

func evolveFunction(_ context.Context, next, original, _, _ *schema.Function) error {
	if !next.Interpreted() || original != nil && !original.Interpreted() {
		return refuse("changing a function in a language other than SQL and PL/pgSQL is not supported")
	}
	return nil
}

// annex creates a schema for one type or table, and returns the name that it is to have there.
func (e *evolution) annex(ctx context.Context, name string) (*schema.Name, error) {
	real := &schema.Name{Name: schema.Hidden(name)}
	return real, e.tx.QueryRow(ctx, `SELECT tine.create_annex($1)`, e.Branch).Scan(&real.Schema)
}

// createSequence leaves it to the user's transaction to record the real sequence, or one with an older snapshot could not find it.
// An earlier attempt at the same block may have drawn from it.
func (e *evolution) createSequence(ctx context.Context, next *schema.Sequence, shape schema.Shape) (err error) {
	next.Real = &schema.Name{Name: schema.Hidden(next.Name.Name)}
	err = e.tx.QueryRow(ctx, `SELECT tine.annex_sequence($1, $2, `+shape.SQL()+`, $3)`, e.Branch, next.Real.Name, shape.Start).Scan(&next.Real.Schema)
	e.opening = append(e.opening, Step{SQL: fmt.Sprintf("INSERT INTO tine.sequences VALUES (%d, %s, %d) RETURNING pg_catalog.setval(local, '%d', false)",
		next.OID, schema.Literal(next.Real.SQL()), e.Branch, shape.Start)})
	return err
}

func (e *evolution) evolveSequence(ctx context.Context, next, original, before, after *schema.Sequence) error {
	shape := after.Shape()
	if original == nil {
		return e.createSequence(ctx, next, shape)
	}
	next.Real = original.Real
	restart := "SELECT tine_run.restart(" + next.Arguments()
	was := before.Shape()
	switch value, restarted := e.restarted[after.OID]; {
	case restarted:
		e.trusted = append(e.trusted, Step{SQL: fmt.Sprintf("%s, '%d')", restart, value)})
	case was.SQL() == shape.SQL():
	case next.Real == nil && was.Increment == shape.Increment && was.Cycle == shape.Cycle && was.Min >= shape.Min && was.Max <= shape.Max:
		// Main's values are all still good, and sharing them keeps the branch's keys apart from others'.
		e.trusted = append(e.trusted, Step{SQL: fmt.Sprintf("%s, NULL) WHERE tine_run.position(%d) <> %[2]d", restart, next.OID)})
	default:
		e.trusted = append(e.trusted, Step{SQL: restart + ", NULL)"})
	}
	return nil
}

// evolveType gives a new or changed type a real one. Main's own cannot change for one branch.
func (e *evolution) evolveType(ctx context.Context, next, original, before, after *schema.Type) (err error) {
	if original != nil {
		next.Real = original.Real
		if before.Definition == after.Definition {
			return nil
		} else if next.Kind == "c" && !e.renames {
			return refuse("changing type %q is not supported", next.Name.Name)
		} else if e.renames && slices.Equal(before.Labels, after.Labels) {
			if next.Real == nil && next.Name != original.Name {
				next.Real = &original.Name
			}
			return nil
		}
		if wordsOf(e.temporary)[original.Name.Name] { // its column would stay of the old real type
			return refuse("changing type %q, which a temporary table may use, is not supported", next.Name.Name)
		}
		for _, other := range e.Catalog.Types {
			if other != original && slices.Contains(linksOf(other).needs, original.Name) {
				return refuse("changing type %q, which type %q contains, is not supported", next.Name.Name, other.Name.Name)
			}
		}
		if next.Kind == "d" {
			if err := e.validateDomain(before, after); err != nil {
				return err
			}
		}
	}
	if next.Real, err = e.annex(ctx, next.Name.Name); err != nil {
		return err
	}
	if next.Kind == "e" {
		return e.createEnum(ctx, next, original)
	}
	pure, err := e.create(ctx, *next.Real, next.Definition)
	if err == nil && !pure { // its checks run as they are written
		return refuse("a domain that calls anything but immutable built-in functions is not supported")
	}
	return err
}

// assemble registers the generations, and lists the steps that lead through them.
func (e *evolution) assemble(ctx context.Context) error {
	own, at := e.Own, e.Catalog
	e.change.Steps = e.opening
	enter := func(catalog *schema.Catalog, steps []Step) error {
		if err := Register(ctx, e.tx, e.Branch, at, catalog); err != nil {
			return err
		}
		e.change.Steps = append(e.change.Steps, entering(e.Branch, own, catalog))
		for _, step := range steps {
			step.Catalog = catalog
			e.change.Steps = append(e.change.Steps, step)
		}
		own, at = catalog.Generation, catalog
		return nil
	}
	if e.attached != nil {
		e.first = append(e.first, e.attached.steps()...)
	}
	if len(e.first)+len(e.rebuilds)+len(e.fills) > 0 {
		if err := enter(e.transition()); err != nil {
			return err
		}
	}
	e.change.Catalog = e.next
	err := enter(e.next, e.last)
	e.change.Steps = append(e.change.Steps, e.trusted...)
	return err
}
