package rowstore

import (
	"cmp"
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// catalogs caches what never changes: the generation of a cut, and the schema of a generation.
type catalogs struct {
	generations  *otter.Cache[uint64, string] // by marker
	byGeneration *otter.Cache[string, *schema.Catalog]
	eras         eras
}

func newCatalogs() *catalogs {
	return &catalogs{
		generations:  otter.Must(&otter.Options[uint64, string]{MaximumSize: 100_000}),
		byGeneration: otter.Must(&otter.Options[string, *schema.Catalog]{MaximumSize: 1024}),
	}
}

// Catalog returns the schema that view inherits, or main's as it is now.
func (s *Store) Catalog(ctx context.Context, view *branch.View) (*schema.Catalog, error) {
	layers := lineage.Of(view, nil)
	if view.Parent != nil {
		layers = layers[1:]
	}
	for depth, v := 0, view; v.Database != nil; depth, v = depth+1, v.Parent {
		if v.Database.Empty {
			catalog, err := s.catalogSince(ctx, layers[:depth], layers.Main())
			return catalog, classify("reading the schema", err)
		}
	}
	catalog, err := s.knownCatalogAt(ctx, layers)
	return catalog, classify("reading the schema", err)
}

// catalogSince returns the schema of a lineage that began with an empty database. What main moved before its cut is nothing to it.
func (s *Store) catalogSince(ctx context.Context, layers lineage.Layers, main lineage.Layer) (*schema.Catalog, error) {
	branches, snapshots := layers.Arrays()
	var generation string
	var era int64
	err := s.admin.QueryRow(ctx, `SELECT coalesce(tine.inherited_generation($1, $2::text[]::pg_snapshot[]), ''), coalesce(max(object), 0) FROM tine.objects
		WHERE (to_xid, kind) = ('9223372036854775807', 'move') AND pg_visible_in_snapshot(from_xid, $3::text::pg_snapshot)`,
		branches, snapshots, main.Snapshot()).Scan(&generation, &era)
	if err != nil {
		return nil, err
	}
	return s.load(ctx, cmp.Or(generation, schema.EmptyGeneration(era)), "")
}

// catalogAt returns the schema of a whole lineage, in the present era.
func (s *Store) catalogAt(ctx context.Context, layers lineage.Layers) (*schema.Catalog, error) {
	catalog, err := s.knownCatalogAt(ctx, layers)
	if err != nil {
		return nil, err
	}
	return s.Respell(ctx, catalog)
}

// knownCatalogAt is catalogAt for a caller that will find out if the era has ended.
func (s *Store) knownCatalogAt(ctx context.Context, layers lineage.Layers) (_ *schema.Catalog, err error) {
	var generation string
	cut := layers[0].Cut
	if cut != nil && cut.Rows.Marker == 0 { // it was derived from another
		cut = nil
	}
	if cut != nil {
		generation, _ = s.catalogs.generations.GetIfPresent(cut.Rows.Marker)
	}
	if generation == "" {
		if generation, err = layers.Generation(ctx, s.admin); err != nil {
			return nil, err
		}
		if cut != nil {
			s.catalogs.generations.Set(cut.Rows.Marker, generation)
		}
	}
	return s.load(ctx, generation, layers.Main().Snapshot())
}

// CatalogOf returns a generation that a branch has made, even in a transaction that is still open.
func (s *Store) CatalogOf(ctx context.Context, generation string) (*schema.Catalog, error) {
	catalog, err := s.load(ctx, generation, "")
	return catalog, classify("reading the schema", err)
}

// load returns a generation. If it is one of main's that nobody has read yet, that is the one in snapshot.
func (s *Store) load(ctx context.Context, generation, snapshot string) (*schema.Catalog, error) {
	catalog, ok := s.catalogs.byGeneration.GetIfPresent(generation)
	if ok {
		return s.catalogs.latest(catalog), nil
	} else if empty := schema.Empty(generation); empty != nil {
		return s.Respell(ctx, empty)
	}
	var parent *string
	var delta *ddl.Delta
	err := s.admin.QueryRow(ctx, `SELECT parent, changes FROM tine.generations WHERE generation = $1`, generation).Scan(&parent, &delta)
	switch {
	case errors.Is(err, pgx.ErrNoRows) && snapshot == "":
		return nil, branch.ErrDiscarded
	case err != nil && !errors.Is(err, pgx.ErrNoRows):
		return nil, err
	case parent != nil:
		catalog, err = s.load(ctx, *parent, "")
		if errors.Is(err, branch.ErrDiscarded) && snapshot != "" { // a row host forgets main's at a restore
			if _, err = s.load(ctx, "", snapshot); err == nil {
				catalog, err = s.load(ctx, *parent, "")
			}
		}
		if err != nil {
			return nil, err
		}
		if err := s.catalogs.eras.learn(ctx, s.admin); err != nil {
			return nil, err
		}
		eras := s.catalogs.eras.known()
		delta.Changed.Moved = delta.Restored
		delta.Changed = *delta.Changed.In(eras)
		catalog = delta.Apply(catalog.In(eras))
	default:
		if catalog, err = ask.One[*schema.Catalog](ctx, s.admin, script("catalog"), generation, snapshot); err != nil {
			return nil, err
		}
	}
	s.catalogs.byGeneration.Set(catalog.Generation, catalog)
	return s.catalogs.latest(catalog), nil
}

// Alter prepares a schema change in a branch. A *pgconn.PgError is the statement's own fault.
func (s *Store) Alter(ctx context.Context, request ddl.Request) (*ddl.Change, error) {
	return s.noteChange(s.planner.Plan(ctx, request))
}

// Empty prepares the replacement of some tables by empty ones.
func (s *Store) Empty(ctx context.Context, request ddl.Request, tables []*schema.Table) (*ddl.Change, error) {
	return s.noteChange(s.planner.Empty(ctx, request, tables))
}

func (s *Store) noteChange(change *ddl.Change, err error) (*ddl.Change, error) {
	if err == nil {
		s.catalogs.byGeneration.Set(change.Catalog.Generation, change.Catalog)
	}
	return change, err
}

// Inspect lends fn an empty copy of a catalog under the user's own names, in a transaction that is then rolled back.
func (s *Store) Inspect(ctx context.Context, catalog *schema.Catalog, fn func(*pgx.Conn) error) error {
	return s.planner.Inspect(ctx, catalog, fn)
}

// Part returns the objects of a catalog that have some names, to inspect.
func (s *Store) Part(ctx context.Context, catalog *schema.Catalog, names []schema.Name) (*ddl.Part, error) {
	return s.planner.Part(ctx, catalog, names)
}

// Lend gives the server the functions of the extensions that a branch has created.
func (s *Store) Lend(ctx context.Context, catalog *schema.Catalog) error {
	return s.planner.Lend(ctx, catalog)
}

// Extensions returns the statements that give another database the user's extensions and collations.
func (s *Store) Extensions(ctx context.Context) ([]string, error) { return s.planner.Extensions(ctx) }
