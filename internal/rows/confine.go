package rows

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/ddl"
)

// cell is where a merge into main runs whatever may call code that a branch wrote, with
// the rights of Owner and no others. Its schema lives and dies inside the merge's transaction.
type cell struct{ Schema, Owner string }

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
		if inert && st.target.IsMainNow() {
			var err error
			if inert, err = ddl.Inert(ctx, st.conn, st.theirs, l.Theirs.Table, l.Added); err != nil {
				return err
			}
		}
	}
	for _, l := range st.landings {
		if !inert {
			if err := st.conn.QueryRow(ctx, `SELECT tine.schema_owner(ARRAY[$1::oid])`, l.Theirs.OID).Scan(&l.owner); err != nil {
				return err
			}
		}
	}
	return nil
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

func (st *staging) confine(ctx context.Context, owner, kind, statement string) ([]finding, error) {
	i := slices.IndexFunc(st.cells, func(c cell) bool { return c.Owner == owner })
	if i < 0 {
		i = len(st.cells)
		st.cells = append(st.cells, cell{fmt.Sprintf("tine_merge_%d_%d", st.xid, i), owner})
		if _, err := st.conn.Exec(ctx, render("open cell", st.cells[i])); err != nil {
			return nil, err
		}
	}
	home := st.cells[i].Schema
	if kind != kindDDL {
		var needed []string
		statement = sideTable.ReplaceAllStringFunc(statement, func(match string) string {
			name, found := strings.CutPrefix(match, "tine_rows.")
			if !found {
				return match
			}
			needed = append(needed, name)
			return home + "." + name
		})
		if _, err := st.conn.Exec(ctx, `SELECT tine.lend($1, $2, $3)`, home, owner, needed); err != nil {
			return nil, err
		}
	}
	if _, err := st.conn.Exec(ctx, `SELECT FROM set_config('tine.statement_kind', $1, true) a, set_config('tine.statement', $2, true) b`, kind, statement); err != nil {
		return nil, err
	}
	if _, err := st.conn.Exec(ctx, render("run in cell", st.cells[i])); err != nil {
		return nil, err
	}
	return st.find(ctx, "", "SELECT key, coalesce(identity, ''), holder FROM "+home+".result")
}

func (st *staging) closeCells(ctx context.Context) error {
	var statements []string
	for _, c := range st.cells {
		statements = append(statements, "DROP SCHEMA "+c.Schema+" CASCADE")
	}
	st.cells = nil
	return st.exec(ctx, statements)
}
