package ddl

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// MaxGenerations bounds the schema changes of one branch.
const MaxGenerations = 10_000

// Database is a connection to the user's database, or a transaction there.
type Database interface {
	Exec(ctx context.Context, sql string, args ...any) (pgconn.CommandTag, error)
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

// Delta is how a branch's generation differs from its parent, as tine.generations stores it.
type Delta struct {
	Changed schema.Catalog `json:"changed"` // with every schema and extension, and the objects that are new or differ
	Dropped []uint32       `json:"dropped"`
	// Withdrawn are the parent's grants that it lacks, or has in a later place.
	Withdrawn []schema.Grant `json:"withdrawn,omitempty"`
	// Overtaken are the parent's moves that it no longer follows.
	Overtaken []schema.Move `json:"overtaken,omitempty"`
	// Restored are those that it follows in their place, or again, as they were in its era.
	Restored []schema.Move `json:"restored,omitempty"`
}

// Register names a catalog that was derived from parent, and records it for as long as the branch is kept.
func Register(ctx context.Context, db Database, owner branch.ID, parent, catalog *schema.Catalog) error {
	catalog.Echoes = parent.Echoes
	return RegisterMerged(ctx, db, owner, parent, catalog, nil, nil)
}

// RegisterMerged does so for a merge, after which the branch no longer follows some moves, and follows others again.
func RegisterMerged(ctx context.Context, db Database, owner branch.ID, parent, catalog *schema.Catalog, overtaken, restored []schema.Move) error {
	overtaken = slices.Concat(overtaken, restored)
	catalog.Subjects, catalog.Seen = parent.Subjects, parent.Seen
	catalog.Named, catalog.Era, catalog.Moved = parent.Named, parent.Era, append(movesOf(parent.Moved, overtaken, false), restored...)

	var name [8]byte
	_, _ = rand.Read(name[:])
	catalog.Generation = hex.EncodeToString(name[:])

	catalog.Series = parent.Series
	if parent.Series.Owner != uint64(owner) {
		catalog.Series = schema.Series{Owner: uint64(owner), From: parent.Generation, First: catalog.Generation}
	}

	fresh, kept := map[object]bool{}, map[uint32][]object{} // in an earlier release's cut, a function can have another object's number
	for _, o := range objectsOf(catalog) {
		fresh[o], kept[o.Head().OID] = true, append(kept[o.Head().OID], o)
	}
	standing := keptInPlace(parent, catalog)
	delta := Delta{Withdrawn: grantsSince(standing, parent), Overtaken: overtaken, Restored: restored}
	for _, o := range objectsOf(parent) {
		delete(fresh, o)
		if !slices.ContainsFunc(kept[o.Head().OID], func(other object) bool { return reflect.TypeOf(other) == reflect.TypeOf(o) }) {
			delta.Dropped = append(delta.Dropped, o.Head().OID)
		}
	}
	for _, oid := range delta.Dropped {
		for _, o := range kept[oid] {
			fresh[o] = true
		}
	}
	delta.Changed = schema.Catalog{
		Generation: catalog.Generation, Era: catalog.Era, Series: catalog.Series, Schemas: catalog.Schemas, Extensions: catalog.Extensions, Named: catalog.Named, Subjects: catalog.Subjects,
		Tables: among(catalog.Tables, fresh), Views: among(catalog.Views, fresh), Functions: among(catalog.Functions, fresh),
		Sequences: among(catalog.Sequences, fresh), Types: among(catalog.Types, fresh), Grants: changedGrants(standing, catalog), Seen: catalog.Seen, Lapses: catalog.Lapses, Echoes: catalog.Echoes,
	}
	var current, room bool
	err := db.QueryRow(ctx, `SELECT * FROM tine.register($1, $2, $3, $4, $5, $6)`, catalog.Generation, owner, parent.Generation, delta, parent.Era, MaxGenerations).Scan(&current, &room)
	switch {
	case err != nil:
		return err
	case !current:
		return failure("40001", "could not serialize access due to a concurrent change of a type on main")
	case !room:
		limit := failure("53400", "this branch is at its limit of %d schema changes", MaxGenerations)
		limit.Hint = "Fork it and go on in the fork."
		return limit
	}
	return nil
}

// entering moves a branch on from its own generation, which is empty if it has none.
func entering(owner branch.ID, own string, catalog *schema.Catalog) Step {
	return Step{SQL: fmt.Sprintf("SELECT tine.set_generation(%d, '%s', '%s')", owner, own, catalog.Generation), Enters: catalog.Generation}
}

// Apply returns the generation that the delta makes of parent, which must be of the same era.
func (d *Delta) Apply(parent *schema.Catalog) *schema.Catalog {
	c := d.Changed
	if c.Subjects == nil { // an earlier release made it
		c.Subjects = parent.Subjects
	}
	c.Moved = append(movesOf(parent.Moved, d.Overtaken, false), movesOf(c.Moved, d.Overtaken, true)...) // its own are those since it was made
	c.Tables, c.Views = patch(parent.Tables, c.Tables, d.Dropped), patch(parent.Views, c.Views, d.Dropped)
	c.Functions, c.Sequences = patch(parent.Functions, c.Functions, d.Dropped), patch(parent.Sequences, c.Sequences, d.Dropped)
	c.Types, c.Grants = patch(parent.Types, c.Types, d.Dropped), patchGrants(grantsSince(&schema.Catalog{Grants: d.Withdrawn}, parent), c.Grants)
	return &c
}

func patch[T object](objects, changed []T, dropped []uint32) []T {
	objects = slices.DeleteFunc(slices.Clone(objects), func(o T) bool { return slices.Contains(dropped, o.Head().OID) })
	for _, next := range changed {
		if i := slices.IndexFunc(objects, func(o T) bool { return o.Head().OID == next.Head().OID }); i >= 0 {
			objects[i] = next
		} else {
			objects = append(objects, next)
		}
	}
	return objects
}
