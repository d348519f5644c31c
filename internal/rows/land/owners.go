package land

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A branch has one role, which stands for every owner. So a merge into main alters each table as its own owner, and makes a new
// object as the maker of its schema: the role whose tables are there. That is never chosen by what else the merge happens to alter.

// A tenant is a role that owns a schema, or tables in it.
type tenant struct {
	Home            uint32 // zero for the whole database
	Schema, Role    string
	Super, OwnsHome bool
	Tables          int64
	MayCreate       bool
}

// A maker is the role that gets a schema's new objects, and any others that they may have been meant for.
type maker struct {
	role   string
	super  bool
	rivals []string
}

// makers has one for each schema that main had when the merge began, by OID, and under zero that of new schemas.
type makers map[uint32]maker

func (all makers) of(home uint32) maker {
	if m, known := all[home]; known {
		return m
	}
	return all[0]
}

// chooseMaker takes a schema's tenants, those with most tables first. altering are the owners of the tables there that the merge alters.
// It returns no role if nobody has tables there. A superuser is chosen only if it has most.
func chooseMaker(tenants []tenant, altering []string) (m maker) {
	var able []tenant
	for i, t := range tenants {
		switch {
		case t.Tables == 0:
		case t.OwnsHome && !t.Super:
			return maker{role: t.Role}
		case t.MayCreate && (i == 0 || !t.Super || len(able) > 0):
			able = append(able, t)
		}
	}
	if able == nil {
		return m
	}
	for _, t := range able[1:] {
		if !able[0].Super && !t.Super || slices.Contains(altering, t.Role) {
			m.rivals = append(m.rivals, t.Role)
		}
	}
	m.role, m.super = able[0].Role, able[0].Super
	return m
}

// findMakers looks before anything is dropped. The maker of public is the application's role, unless it is a superuser
// with fewer tables than another, and serves wherever there are no tables to go by.
func (st *staging) findMakers(ctx context.Context, altered []uint32) error {
	result, _ := st.conn.Query(ctx, script("makers"))
	all, err := pgx.CollectRows(result, pgx.RowToStructByPos[tenant])
	if err != nil {
		return err
	}
	tenants, altering := map[uint32][]tenant{}, map[uint32][]string{}
	var public, home uint32
	for _, t := range all {
		tenants[t.Home] = append(tenants[t.Home], t)
		if t.Schema == "public" {
			public = t.Home
		}
	}
	var role string
	result, _ = st.conn.Query(ctx, `SELECT relnamespace, pg_get_userbyid(relowner)::text FROM pg_class WHERE oid = ANY ($1)`, altered)
	if _, err := pgx.ForEachRow(result, []any{&home, &role}, func() error { altering[home] = append(altering[home], role); return nil }); err != nil {
		return err
	}
	usual := chooseMaker(tenants[public], altering[public])
	if usual.role == "" || usual.super && !tenants[0][0].Super {
		usual = chooseMaker(tenants[0], nil)
		usual.role = cmp.Or(usual.role, tenants[0][0].Role)
	}
	mayCreate, err := ask.All[uint32](ctx, st.conn, `SELECT oid FROM pg_namespace WHERE oid = ANY ($2) AND has_schema_privilege($1::name, oid, 'CREATE')`,
		usual.role, slices.Collect(maps.Keys(tenants)))
	st.makers = makers{0: usual}
	for home, here := range tenants {
		owner := here[slices.IndexFunc(here, func(t tenant) bool { return t.OwnsHome })]
		if m := chooseMaker(here, altering[home]); home != 0 && m.role != "" {
			if m.super && !tenants[0][0].Super && !slices.Contains(m.rivals, usual.role) { // what the source wrote would run with a superuser's rights
				m.rivals = append(m.rivals, usual.role)
			}
			st.makers[home] = m
		} else if home != 0 && !owner.Super && !slices.Contains(mayCreate, home) {
			st.makers[home] = maker{role: owner.Role}
		}
	}
	return err
}

// settleMakers asks wherever the merge makes something whose owner is in doubt, unless the source has given it all to one of the rivals.
// A revert gives back the owners that it has noted.
func (st *staging) settleMakers(merged *schema.Catalog) {
	named := map[uint32]map[string]bool{}
	for _, made := range ddl.Newcomers(st.found, merged) {
		home := made.Home
		if _, known := st.makers[home]; !known {
			home = 0
		}
		if named[home] == nil {
			named[home] = map[string]bool{}
		}
		named[home][made.GivenTo] = true
	}
	for _, home := range slices.Sorted(maps.Keys(named)) {
		m, owners := st.makers[home], slices.Collect(maps.Keys(named[home]))
		switch {
		case m.rivals == nil || st.plan.Undo != nil:
		case len(owners) == 1 && (owners[0] == m.role || slices.Contains(m.rivals, owners[0])):
			st.makers[home] = maker{role: owners[0]}
		default:
			where := "the new objects"
			if i := slices.IndexFunc(st.found.Schemas, func(n *schema.Namespace) bool { return n.OID == home }); i >= 0 {
				where += " in schema " + st.found.Schemas[i].Name
			}
			st.choose("owner of "+where, fmt.Sprintf("main's tables belong to %s and to %s; take ours to give these to %[1]s, or name their owner in the source with OWNER TO",
				m.role, strings.Join(m.rivals, ", ")), false)
		}
	}
}

// alterAs runs one of a Migration's statements as the role that it is for. owner is that of the tables which the merge alters.
func (tx *transaction) alterAs(ctx context.Context, owner, statement string) error {
	subject := ddl.SubjectOf(tx.merged, statement)
	var home uint32
	var role string
	var isTable bool
	err := tx.conn.QueryRow(ctx, script("subject"), subject.Kind, subject.Name.Schema, subject.Name.Name, subject.Arguments).Scan(&home, &role, &isTable)
	if maker := tx.makers.of(home).role; err == nil && role == "" {
		role = maker
	} else if err == nil && isTable && role != maker && ddl.CreatesSequence(statement) {
		return tx.createSequence(ctx, role, maker, home, statement)
	} else if err == nil && !isTable && role != maker {
		// Only a merge that has a superuser's rights anyway may replace what runs with them.
		role, err = ask.One[string](ctx, tx.conn, `SELECT CASE WHEN pg_has_role($1::name, oid, 'USAGE') THEN $1 WHEN rolsuper THEN $2::name ELSE rolname END::text
			FROM pg_roles WHERE rolname = $3`, maker, owner, role)
	} else if err == nil && role != maker { // the owner alone may lack a right that its member has
		role, err = ask.One[string](ctx, tx.conn, `SELECT CASE WHEN NOT rolsuper AND pg_has_role(oid, $2::name, 'USAGE') THEN rolname ELSE $2 END::text
			FROM pg_roles WHERE rolname = $1`, maker, role)
	}
	if err != nil {
		return err
	}
	return tx.runDDL(ctx, role, statement)
}
