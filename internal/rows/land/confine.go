package land

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// cell is where a merge into main runs whatever may call code that a branch wrote, with
// the rights of Owner and no others. Its schema lives and dies inside the merge's transaction.
type cell struct {
	Schema, Owner string
	StandIn       bool // Owner is a role that lives as long as the cell, in place of a superuser
	Statements    int  // of DDL, that the next run may start
	Listens       bool // main's event triggers hear of those
}

// The kinds of statement that a cell runs.
const (
	kindQuery = "query" // returns findings
	kindWrite = "write" // returns its row count as a finding's key
	kindDDL   = "ddl"
)

// findOwners gives every landing an owner to run as, if writing any of them may call the user's code.
// It is all or none, because such code could plant more on another table.
func (ck *checker) findOwners(ctx context.Context) error {
	inert := true
	for _, l := range ck.landings {
		inert = inert && len(l.fired)+len(l.checked) == 0
		if inert && ck.target.IsMainNow() {
			var err error
			if inert, err = ddl.Inert(ctx, ck.conn, ck.theirs, l.Theirs.Table, l.Added); err != nil {
				return err
			}
		}
	}
	if inert {
		return nil
	}
	return ck.takeOwners(ctx)
}

func (ck *checker) takeOwners(ctx context.Context) error {
	for _, l := range ck.landings {
		if err := ck.conn.QueryRow(ctx, `SELECT tine.schema_owner(ARRAY[$1::oid])`, l.Theirs.OID).Scan(&l.owner); err != nil {
			return err
		}
	}
	return nil
}

// confirmInert holds main's tables to what findOwners judged, before Tine writes them with its own rights. They may have been
// altered since, and no description has an index whose concurrent build is unfinished, though writers keep it up.
func (ck *checker) confirmInert(ctx context.Context) error {
	if !ck.target.IsMainNow() || len(ck.landings) == 0 || ck.landings[0].owner != "" {
		return nil
	}
	var tables, names []string
	for _, l := range ck.landings {
		tables, names = append(tables, render("real table", l)), append(names, l.Theirs.SQL())
	}
	if _, err := ck.conn.Exec(ctx, "LOCK TABLE "+strings.Join(tables, ", ")+" IN ROW EXCLUSIVE MODE"); err != nil {
		return err
	}
	if err := ck.checkSchema(ctx); err != nil {
		return err
	}
	if coded, err := ask.One[bool](ctx, ck.conn, `SELECT tine.indexes_may_call_code($1)`, names); err != nil || !coded {
		return err
	}
	return ck.takeOwners(ctx)
}

// vetCode reports the source's code that no cell could hold, and notes whether it brings any other.
func (st *staging) vetCode(ctx context.Context, merged *schema.Catalog, changes []branch.Change) error {
	if _, err := st.conn.Exec(ctx, `SELECT tine.follow_upgrade()`); err != nil {
		return err
	}
	result, _ := st.conn.Query(ctx, `SELECT * FROM tine.ambient_calls()`)
	ambient, err := pgx.CollectRows(result, pgx.RowToStructByPos[ddl.AmbientCall])
	if err != nil {
		return err
	}
	var makers []string
	unconfinable, err := ddl.Unconfinable(st.found, merged, ambient, func(relations []uint32) (_ bool, err error) {
		if makers == nil {
			if makers, err = st.possibleMakers(ctx, merged, changes); err != nil {
				return false, err
			}
		}
		// PostgreSQL builds and analyzes each partition's index as that partition's owner.
		return ask.One[bool](ctx, st.conn, `SELECT NOT EXISTS (SELECT FROM pg_roles WHERE tine.has_tines_rights(oid) AND (rolname = ANY ($1::name[]) OR oid IN (
			SELECT relowner FROM pg_class WHERE oid IN (SELECT unnest($2::oid[]) UNION SELECT relid FROM pg_class c, pg_partition_tree(c.oid) WHERE c.oid = ANY ($2)))))`, makers, relations)
	}, func(f *schema.Function) (bool, error) { return st.staysAFormula(ctx, merged, f) })
	if err != nil {
		return err
	}
	st.Conflicts = append(st.Conflicts, unconfinable...)
	if st.Managed() { // whose login it would bind
		for _, table := range ddl.Forces(st.found, merged) {
			st.refuse(table.Display(), "forced row security", "a merge cannot force row security on a managed main; make that change on main")
		}
	}
	st.bringsCode, err = ddl.BringsCode(ctx, st.conn, st.found, merged, st.Managed())
	return err
}

// staysAFormula reports whether a function is one, and will belong to a role with Tine's rights. Any other owner could replace it on main.
func (st *staging) staysAFormula(ctx context.Context, merged *schema.Catalog, f *schema.Function) (bool, error) {
	if slices.ContainsFunc(merged.Grants, func(g schema.Grant) bool { return g.Serial == f.Serial() && ddl.ReadGrant(g).GivesAway }) {
		return false, nil
	}
	var oid, home uint32
	if old := schema.Counterpart(st.found.Functions, f); old != nil {
		oid = old.OID
	}
	for _, n := range merged.Schemas {
		if n.Name == f.Schema {
			home = n.OID
		}
	}
	var makers []string
	for _, n := range st.found.Schemas { // which is known by its number, or else by its name
		if m := st.makers.of(n.OID); n.OID == home || n.Name == f.Schema {
			makers = slices.Concat(makers, []string{m.role}, m.rivals)
		}
	}
	if makers == nil {
		makers = append([]string{st.makers.of(0).role}, st.makers.of(0).rivals...)
	}
	trusted, err := ask.One[bool](ctx, st.conn, `SELECT bool_and(tine.has_tines_rights(oid)) IS TRUE FROM pg_roles
		WHERE CASE WHEN $1::oid = 0 THEN rolname = ANY ($2::name[]) ELSE oid = (SELECT proowner FROM pg_proc p WHERE p.oid = $1) END`, oid, makers)
	if err != nil || !trusted {
		return false, err
	}
	return ddl.IsFormula(ctx, st.conn, merged, f)
}

// possibleMakers returns every role that may get one of the merge's new objects, a table's new partitions too.
func (st *staging) possibleMakers(ctx context.Context, merged *schema.Catalog, changes []branch.Change) ([]string, error) {
	var altered []uint32
	for _, table := range st.altered(changes) {
		altered = append(altered, table.OID)
	}
	if err := st.findMakers(ctx, altered); err != nil {
		return nil, err
	}
	var homes []uint32
	for _, made := range ddl.Newcomers(st.found, merged) {
		homes = append(homes, made.Home)
	}
	for _, table := range merged.Tables {
		theirs := schema.Counterpart(st.found.Tables, table)
		for _, part := range table.Parts()[1:] {
			if theirs == nil || !slices.ContainsFunc(theirs.Parts(), func(had schema.Partition) bool { return had.OID == part.OID }) {
				var home uint32
				if i := slices.IndexFunc(st.found.Schemas, func(n *schema.Namespace) bool { return n.Name == part.Schema }); i >= 0 {
					home = st.found.Schemas[i].OID
				}
				homes = append(homes, home)
			}
		}
	}
	roles := []string{}
	for _, home := range homes {
		roles = append(append(roles, st.makers.of(home).role), st.makers.of(home).rivals...)
	}
	return roles, nil
}

// find runs a query for findings as owner, or as Tine if there is none.
func (tx *transaction) find(ctx context.Context, owner, query string) ([]finding, error) {
	if owner != "" {
		return tx.confine(ctx, owner, kindQuery, query)
	}
	result, _ := tx.conn.Query(ctx, query)
	return pgx.CollectRows(result, pgx.RowToStructByPos[finding])
}

// write runs a statement as owner, or as Tine if there is none, and returns its row count.
func (tx *transaction) write(ctx context.Context, owner, statement string) (count int, err error) {
	if owner == "" {
		done, err := tx.conn.Exec(ctx, statement)
		return int(done.RowsAffected()), err
	}
	result, err := tx.confine(ctx, owner, kindWrite, statement)
	if err == nil {
		_, err = fmt.Sscan(result[0].Key, &count)
	}
	return count, err
}

// runDDL runs a statement in a role's cell. PostgreSQL only warns if that role may not grant or revoke something, which is a failure here.
func (tx *transaction) runDDL(ctx context.Context, role, statement string) error {
	tx.addEvents(statement, tx.listening)
	tx.conn.takeNotice(warningKey)
	tx.conn.takeNotice(barredKey)
	_, err := tx.confine(ctx, role, kindDDL, statement)
	if err := tx.heed(err); err != nil {
		return err
	}
	if warning := tx.conn.takeNotice(warningKey); warning != "" {
		return sqlstate.Errorf(sqlstate.Denied, "%s, as role %s", warning, role)
	}
	return nil
}

// sideTable matches the name of one, or else quoted text, in which nothing is a name.
var sideTable = regexp.MustCompile(`(?s)\bE'(?:[^'\\]|''|\\.)*'|'[^']*'|"[^"]*"|\btine_rows\.[lhvo]\d+\b`)

// confine runs a statement in owner's cell. A superuser has Tine's rights, so another role stands in wherever the source's code may run.
func (tx *transaction) confine(ctx context.Context, owner, kind, statement string) ([]finding, error) {
	runsCode := tx.bringsCode && (kind != kindDDL || ddl.Evaluates(tx.ours, statement))
	if runsCode && kind == kindDDL && tx.Managed() { // which would refuse the merge, so it is worth a closer look
		inert, err := ddl.InertStatement(ctx, tx.conn, tx.found, tx.ours, statement)
		if err != nil {
			return nil, err
		}
		runsCode = !inert
	}
	if !runsCode && kind == kindDDL {
		var err error
		if runsCode, err = ddl.ReadsConstants(ctx, tx.conn, tx.ours, statement); err != nil {
			return nil, err
		}
	}
	if !runsCode {
		return tx.runAsOwner(ctx, owner, kind, statement)
	}
	var super bool
	var restore string
	if err := tx.conn.QueryRow(ctx, `SELECT rolsuper, tine.withhold() FROM pg_roles WHERE rolname = $1`, owner).Scan(&super, &restore); err != nil {
		return nil, err
	}
	run := tx.runAsOwner
	if super {
		run = tx.runAsStandIn
	}
	findings, err := run(ctx, owner, kind, statement)
	if err != nil {
		return nil, err
	}
	return findings, tx.exec(ctx, []string{restore})
}

func (tx *transaction) runAsOwner(ctx context.Context, owner, kind, statement string) ([]finding, error) {
	c, err := tx.openCell(ctx, cell{Owner: owner})
	if err != nil {
		return nil, err
	}
	return tx.runInCell(ctx, c, kind, statement)
}

func (tx *transaction) runAsStandIn(ctx context.Context, owner, kind, statement string) ([]finding, error) {
	c, err := tx.openCell(ctx, cell{Owner: fmt.Sprint("tine_merge_", tx.xid), StandIn: true})
	if err != nil {
		return nil, err
	}
	var tables []string
	if kind == kindDDL {
		tables = ddl.Named(statement)
	}
	undo, err := ask.One[string](ctx, tx.conn, `SELECT tine.hand_over($1, $2)`, c.Owner, tables)
	if err != nil {
		return nil, err
	}
	findings, err := tx.runInCell(ctx, c, kind, statement)
	if err != nil {
		return nil, err
	}
	return findings, tx.exec(ctx, []string{undo + fmt.Sprintf("SELECT tine.hand_back('%s', %s)", c.Owner, schema.Literal(owner))})
}

func (tx *transaction) openCell(ctx context.Context, c cell) (cell, error) {
	if i := slices.IndexFunc(tx.cells, func(open cell) bool { return open.Owner == c.Owner }); i >= 0 {
		return tx.cells[i], nil
	}
	c.Listens = tx.listening
	c.Schema = fmt.Sprintf("tine_merge_%d_%d", tx.xid, len(tx.cells))
	tx.cells = append(tx.cells, c)
	_, err := tx.conn.Exec(ctx, render("open cell", c))
	return c, err
}

func (tx *transaction) runInCell(ctx context.Context, c cell, kind, statement string) ([]finding, error) {
	home := c.Schema
	if kind == kindDDL {
		c.Statements = ddl.Commands(statement)
	} else {
		var needed []string
		statement = sideTable.ReplaceAllStringFunc(statement, func(match string) string {
			name, found := strings.CutPrefix(match, "tine_rows.")
			if !found {
				return match
			}
			needed = append(needed, name)
			return home + "." + name
		})
		if _, err := tx.conn.Exec(ctx, `SELECT tine.lend($1, $2, $3)`, home, c.Owner, needed); err != nil {
			return nil, err
		}
	}
	if _, err := tx.conn.Exec(ctx, `SELECT FROM set_config('tine.statement_kind', $1, true) a, set_config('tine.statement', $2, true) b`, kind, statement); err != nil {
		return nil, err
	}
	if _, err := tx.conn.Exec(ctx, render("run in cell", c)); err != nil {
		return nil, err
	}
	return tx.find(ctx, "", "SELECT key, coalesce(identity, ''), holder FROM "+home+".result")
}

func (tx *transaction) closeCells(ctx context.Context) error {
	var statements []string
	for _, c := range tx.cells {
		statements = append(statements, render("close cell", c))
	}
	tx.cells = nil
	return tx.exec(ctx, statements)
}
