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
func (ck *checker) vetCode(ctx context.Context, merged *schema.Catalog, changes []branch.Change) error {
	if _, err := ck.conn.Exec(ctx, `SELECT tine.follow_upgrade()`); err != nil {
		return err
	}
	result, _ := ck.conn.Query(ctx, `SELECT * FROM tine.ambient_calls()`)
	ambient, err := pgx.CollectRows(result, pgx.RowToStructByPos[ddl.AmbientCall])
	if err != nil {
		return err
	}
	var altered []uint32
	for _, table := range ck.altered(changes) {
		altered = append(altered, table.OID)
	}
	unconfinable, err := ddl.Unconfinable(ck.found, merged, ambient, func(holder *schema.Object) (bool, error) {
		var held []uint32
		if holder != nil {
			held = append(held, holder.OID)
		}
		// The first is who gets the merge's new functions and tables.
		return ask.One[bool](ctx, ck.conn, `SELECT NOT tine.has_tines_rights(to_regrole(quote_ident(tine.schema_owner($1))))
			AND NOT EXISTS (SELECT FROM pg_class WHERE oid = ANY ($2) AND tine.has_tines_rights(relowner))`, altered, held)
	})
	if err != nil {
		return err
	}
	ck.Conflicts = append(ck.Conflicts, unconfinable...)
	if ck.Managed() { // whose login it would bind
		for _, table := range ddl.Forces(ck.found, merged) {
			ck.refuse(table.Display(), "forced row security", "a merge cannot force row security on a managed main; make that change on main")
		}
	}
	ck.bringsCode, err = ddl.BringsCode(ctx, ck.conn, ck.found, merged, ck.Managed())
	return err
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
	tx.noteEvents(statement)
	tx.conn.takeWarning()
	if _, err := tx.confine(ctx, role, kindDDL, statement); err != nil {
		return err
	}
	if warning := tx.conn.takeWarning(); warning != "" {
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
