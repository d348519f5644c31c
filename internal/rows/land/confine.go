package land

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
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
func (st *staging) findOwners(ctx context.Context) error {
	inert := true
	for _, l := range st.landings {
		inert = inert && len(l.fired)+len(l.checked) == 0
		if inert && st.target.IsMainNow() {
			var err error
			if inert, err = ddl.Inert(ctx, st.conn, st.theirs, l.Theirs.Table, l.Added); err != nil {
				return err
			}
		}
	}
	if inert {
		return nil
	}
	return st.takeOwners(ctx)
}

func (st *staging) takeOwners(ctx context.Context) error {
	for _, l := range st.landings {
		if err := st.conn.QueryRow(ctx, `SELECT tine.schema_owner(ARRAY[$1::oid])`, l.Theirs.OID).Scan(&l.owner); err != nil {
			return err
		}
	}
	return nil
}

// confirmInert holds main's tables to what findOwners judged, before Tine writes them with its own rights. They may have been
// altered since, and no description has an index whose concurrent build is unfinished, though writers keep it up.
func (st *staging) confirmInert(ctx context.Context) error {
	if !st.target.IsMainNow() || len(st.landings) == 0 || st.landings[0].owner != "" {
		return nil
	}
	var tables, names []string
	for _, l := range st.landings {
		tables, names = append(tables, render("real table", l)), append(names, l.Theirs.SQL())
	}
	if _, err := st.conn.Exec(ctx, "LOCK TABLE "+strings.Join(tables, ", ")+" IN ROW EXCLUSIVE MODE"); err != nil {
		return err
	}
	if err := st.checkSchema(ctx); err != nil {
		return err
	}
	if coded, err := ask.One[bool](ctx, st.conn, `SELECT tine.indexes_may_call_code($1)`, names); err != nil || !coded {
		return err
	}
	return st.takeOwners(ctx)
}

// vetCode reports the source's code that no cell could hold, and notes whether it brings any other.
func (st *staging) vetCode(ctx context.Context, merged *schema.Catalog) error {
	if _, err := st.conn.Exec(ctx, `SELECT tine.follow_upgrade()`); err != nil {
		return err
	}
	result, _ := st.conn.Query(ctx, `SELECT * FROM tine.ambient_calls()`)
	ambient, err := pgx.CollectRows(result, pgx.RowToStructByPos[ddl.AmbientCall])
	if err != nil {
		return err
	}
	st.Conflicts = append(st.Conflicts, ddl.Unconfinable(st.found, merged, ambient)...)
	st.bringsCode, err = ddl.BringsCode(ctx, st.conn, st.found, merged, st.Managed())
	return err
}

// find runs a query for findings as owner, or as Tine if there is none.
func (st *staging) find(ctx context.Context, owner, query string) ([]finding, error) {
	if owner != "" {
		return st.confine(ctx, owner, kindQuery, query)
	}
	result, _ := st.conn.Query(ctx, query)
	return pgx.CollectRows(result, pgx.RowToStructByPos[finding])
}

// write runs a statement as owner, or as Tine if there is none, and returns its row count.
func (st *staging) write(ctx context.Context, owner, statement string) (count int, err error) {
	if owner == "" {
		done, err := st.conn.Exec(ctx, statement)
		return int(done.RowsAffected()), err
	}
	result, err := st.confine(ctx, owner, kindWrite, statement)
	if err == nil {
		_, err = fmt.Sscan(result[0].Key, &count)
	}
	return count, err
}

// sideTable matches the name of one, or else quoted text, in which nothing is a name.
var sideTable = regexp.MustCompile(`(?s)\bE'(?:[^'\\]|''|\\.)*'|'[^']*'|"[^"]*"|\btine_rows\.[lhvo]\d+\b`)

// confine runs a statement in owner's cell. A superuser has Tine's rights, so another role stands in wherever the source's code may run.
func (st *staging) confine(ctx context.Context, owner, kind, statement string) ([]finding, error) {
	runsCode := st.bringsCode && (kind != kindDDL || ddl.Evaluates(st.ours, statement))
	if runsCode && kind == kindDDL && st.Managed() { // which would refuse the merge, so it is worth a closer look
		inert, err := ddl.InertStatement(ctx, st.conn, st.found, st.ours, statement)
		if err != nil {
			return nil, err
		}
		runsCode = !inert
	}
	if !runsCode && kind == kindDDL {
		var err error
		if runsCode, err = ddl.ReadsConstants(ctx, st.conn, st.ours, statement); err != nil {
			return nil, err
		}
	}
	if !runsCode {
		return st.runAsOwner(ctx, owner, kind, statement)
	}
	var super bool
	var restore string
	if err := st.conn.QueryRow(ctx, `SELECT rolsuper, tine.withhold() FROM pg_roles WHERE rolname = $1`, owner).Scan(&super, &restore); err != nil {
		return nil, err
	}
	run := st.runAsOwner
	if super {
		run = st.runAsStandIn
	}
	findings, err := run(ctx, owner, kind, statement)
	if err != nil {
		return nil, err
	}
	return findings, st.exec(ctx, []string{restore})
}

func (st *staging) runAsOwner(ctx context.Context, owner, kind, statement string) ([]finding, error) {
	c, err := st.openCell(ctx, cell{Owner: owner})
	if err != nil {
		return nil, err
	}
	return st.runInCell(ctx, c, kind, statement)
}

func (st *staging) runAsStandIn(ctx context.Context, owner, kind, statement string) ([]finding, error) {
	c, err := st.openCell(ctx, cell{Owner: fmt.Sprint("tine_merge_", st.xid), StandIn: true})
	if err != nil {
		return nil, err
	}
	var tables []string
	if kind == kindDDL {
		tables = ddl.Named(statement)
	}
	undo, err := ask.One[string](ctx, st.conn, `SELECT tine.hand_over($1, $2)`, c.Owner, tables)
	if err != nil {
		return nil, err
	}
	findings, err := st.runInCell(ctx, c, kind, statement)
	if err != nil {
		return nil, err
	}
	return findings, st.exec(ctx, []string{undo + fmt.Sprintf("SELECT tine.hand_back('%s', %s)", c.Owner, schema.Literal(owner))})
}

func (st *staging) openCell(ctx context.Context, c cell) (cell, error) {
	if i := slices.IndexFunc(st.cells, func(open cell) bool { return open.Owner == c.Owner }); i >= 0 {
		return st.cells[i], nil
	}
	c.Schema = fmt.Sprintf("tine_merge_%d_%d", st.xid, len(st.cells))
	st.cells = append(st.cells, c)
	_, err := st.conn.Exec(ctx, render("open cell", c))
	return c, err
}

func (st *staging) runInCell(ctx context.Context, c cell, kind, statement string) ([]finding, error) {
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
		if _, err := st.conn.Exec(ctx, `SELECT tine.lend($1, $2, $3)`, home, c.Owner, needed); err != nil {
			return nil, err
		}
	}
	if _, err := st.conn.Exec(ctx, `SELECT FROM set_config('tine.statement_kind', $1, true) a, set_config('tine.statement', $2, true) b`, kind, statement); err != nil {
		return nil, err
	}
	if _, err := st.conn.Exec(ctx, render("run in cell", c)); err != nil {
		return nil, err
	}
	return st.find(ctx, "", "SELECT key, coalesce(identity, ''), holder FROM "+home+".result")
}

func (st *staging) closeCells(ctx context.Context) error {
	var statements []string
	for _, c := range st.cells {
		statements = append(statements, render("close cell", c))
	}
	st.cells = nil
	return st.exec(ctx, statements)
}
