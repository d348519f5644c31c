package rowstore

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// mostExports run at once. Each holds a connection of the admin pool and needs others for a moment, so some must stay free.
const mostExports = 4

// Export writes a branch's schema and rows as a script that psql loads into an empty database.
func (s *Store) Export(ctx context.Context, view *branch.View, w io.Writer) error {
	if err := s.exporting.Acquire(ctx, 1); err != nil {
		return classify("exporting the database", err)
	}
	defer s.exporting.Release(1)
	out := bufio.NewWriter(w)
	err := s.admin.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		if err := outliveCrash(ctx, conn); err != nil {
			return err
		}
		return s.underVigil(ctx, conn.Conn().PgConn().PID(), func(ctx context.Context) error {
			return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) error { return s.exportView(ctx, tx, view, out) })
		})
	})
	if err != nil {
		return classify("exporting the database", err)
	}
	return out.Flush()
}

// CheckNoLargeObjects refuses a database that has any. They have no versions, so no export can hold them.
func (s *Store) CheckNoLargeObjects(ctx context.Context) error {
	if found, err := ask.One[bool](ctx, s.admin, `SELECT EXISTS (SELECT FROM pg_largeobject_metadata)`); !found {
		return classify("exporting the database", err)
	}
	return branch.ErrUnsupported.Withf("main has large objects, which are part of no branch; export with --without-large-objects, and copy those with pg_dump")
}

// Omissions returns a comment line for each part of main's present schema that a branch's export lacks.
func (s *Store) Omissions(ctx context.Context, view *branch.View) (string, error) {
	result, _ := s.admin.Query(ctx, script("export_omissions"), lineage.Of(view, nil).Main().Snapshot())
	names, err := pgx.CollectRows(result, pgx.RowTo[string])
	if err != nil {
		return "", classify("exporting the database", err)
	}
	return leftOut(names), nil
}

func leftOut(names []string) string {
	var lines strings.Builder
	for _, name := range names {
		fmt.Fprintf(&lines, "-- Left out: %q\n", name)
	}
	return lines.String()
}

func (s *Store) exportView(ctx context.Context, tx pgx.Tx, view *branch.View, out *bufio.Writer) error {
	layers := lineage.Of(view, nil)
	if _, err := tx.Exec(ctx, `SET LOCAL idle_in_transaction_session_timeout = 0`); err != nil {
		return err
	}
	generation, err := layers.Generation(ctx, tx)
	if err != nil {
		return err
	}
	catalog, err := s.load(ctx, generation, layers.Main().Snapshot())
	if err != nil {
		return err
	}
	if catalog, err = s.Respell(ctx, catalog); err != nil {
		return err
	}
	for _, table := range catalog.Tables {
		if table.Refused == "a foreign partition" { // see tine.has_foreign_rows
			return branch.ErrUnsupported.Withf("table %s has a foreign partition, so no branch has its rows; detach that on main, and fork again", table.Display())
		}
		for _, partition := range table.Partitions {
			if partition.Refused == "an unfinished DETACH PARTITION CONCURRENTLY" { // see tine.describe_detaching
				return branch.ErrUnsupported.Withf("main was detaching partition %s when this branch was forked, so the branch lacks its rows; fork again once that has finished", partition.Display())
			}
		}
	}
	extensions, err := s.planner.Extensions(ctx)
	if err != nil {
		return err
	}
	dropped, err := ask.All[string](ctx, s.admin, script("export_extensions"), layers.Main().Snapshot())
	if err != nil {
		return err
	}
	exportable, err := s.planner.Exportable(ctx, catalog, layers.Main().Snapshot())
	if err != nil {
		return err
	}
	if err := checkNameable(ctx, tx, exportable, layers); err != nil {
		return err
	}
	fmt.Fprint(out, script("export_header"), leftOut(ddl.Omitted(catalog, exportable)))
	if err := export(ctx, tx, exportable, layers, view, slices.Concat(extensions, dropped, ddl.CreateExtensions(catalog)), out); err != nil {
		return err
	}
	if err := s.exportDefaults(ctx, view, out); err != nil {
		return err
	}
	// Last, so that it also sees a table that main rewrote while this snapshot was in use.
	_, err = tx.Exec(ctx, `SELECT tine.check_open($1)`, view.Branch)
	return err
}

// exportDefaults gives the loaded database the settings by which the branch's sessions read its rows, and the custom ones.
func (s *Store) exportDefaults(ctx context.Context, view *branch.View, out *bufio.Writer) error {
	defaults, err := s.Defaults(ctx, view)
	maps.DeleteFunc(defaults, func(name, _ string) bool { return !slices.Contains(shaping, name) && !strings.Contains(name, ".") })
	if err != nil || len(defaults) == 0 {
		return err
	}
	encoded, _ := json.Marshal(defaults)
	_, err = fmt.Fprintf(out, "DO %s;\n", schema.Literal(render("set defaults", schema.Literal(string(encoded)))))
	return err
}

func export(ctx context.Context, tx pgx.Tx, catalog *schema.Catalog, layers lineage.Layers, view *branch.View, extensions []string, out *bufio.Writer) error {
	write := func(statements ...string) {
		for _, statement := range statements {
			fmt.Fprintf(out, "%s;\n", statement)
		}
	}
	migration := ddl.Build(&schema.Catalog{}, catalog, nil)
	lift, restore := unvalidatedChecks(catalog)
	write(slices.Concat(extensions, migration.Before, lift)...)
	for _, table := range catalog.Tables {
		if err := exportTable(ctx, tx, catalog, lineage.Table{Table: table, Layers: layers}, out); err != nil {
			return err
		}
	}
	write(slices.Concat(restore, migration.After)...)
	branches, snapshots := layers.Arrays()
	for _, sequence := range catalog.Sequences {
		var last int64
		var called bool
		err := tx.QueryRow(ctx, `SELECT last_value, is_called FROM tine.shown_state(tine.position($1, $2, $3::text[]::pg_snapshot[]), tine.own_readings($4), $5)`,
			sequence.OID, branches, snapshots, view.Branch, []uint64(lineage.MarkersOf(view))).Scan(&last, &called)
		if sqlstate.Of(err) == sqlstate.Unsupported {
			return branch.ErrUnsupported.Withf("the branch does not have the value of sequence %s; call setval on it in the branch, or in a fork of it", sequence.Display())
		} else if err != nil {
			return err
		}
		write(fmt.Sprintf("SELECT setval(%s, %d, %t)", schema.Literal(sequence.SQL()), last, called))
	}
	for _, view := range ddl.Filled(catalog) {
		if view.Rows == nil {
			return branch.ErrUnsupported.Withf("the release that made this branch kept no rows of materialized view %s; refresh it in the branch, or drop it", view.Display())
		}
		write("CREATE TEMP TABLE tine_view_rows (LIKE " + view.SQL() + ")")
		if err := exportRows(ctx, tx, catalog, lineage.Table{Table: view.Rows, Layers: layers}, lineage.Columns(view.Rows), "pg_temp.tine_view_rows", out); err != nil {
			return err
		}
		write("DO "+schema.Literal(render("fill view", map[string]string{"SQL": view.SQL(), "Literal": schema.Literal(view.SQL())})), "DROP TABLE pg_temp.tine_view_rows")
	}
	return nil
}

// unvalidatedChecks returns statements that take from domains the checks that older rows may break, and that put them back.
func unvalidatedChecks(catalog *schema.Catalog) (lift, restore []string) {
	for _, t := range catalog.Types {
		if t.Domain == nil {
			continue
		}
		for _, check := range t.Domain.Checks {
			if strings.HasSuffix(check.Definition, " NOT VALID") {
				alter, name := "ALTER DOMAIN "+t.SQL(), schema.Quote(check.Name)
				lift, restore = append(lift, alter+" DROP CONSTRAINT IF EXISTS "+name), append(restore, alter+" ADD CONSTRAINT "+name+" "+check.Definition)
			}
		}
	}
	return lift, restore
}

// exportTable writes what gives a table its rows. COPY computes stored columns again, so where that may give other values they go too.
func exportTable(ctx context.Context, tx pgx.Tx, catalog *schema.Catalog, table lineage.Table, out *bufio.Writer) error {
	stored := slices.DeleteFunc(lineage.Columns(table.Table), func(c *schema.Column) bool { return c.Generated == "v" })
	plain := slices.DeleteFunc(slices.Clone(stored), func(c *schema.Column) bool { return c.Generated != "" })
	name := table.SQL()
	if !slices.ContainsFunc(stored, func(c *schema.Column) bool { return mayHaveDrifted(table.Table, c) }) {
		return exportRows(ctx, tx, catalog, table, plain, name, out)
	}
	fmt.Fprintf(out, "CREATE TEMP TABLE tine_table_rows AS SELECT %s FROM %s WITH NO DATA;\n", lineage.Names(stored), name)
	if err := exportRows(ctx, tx, catalog, table, stored, "pg_temp.tine_table_rows", out); err != nil {
		return err
	}
	fill := render("fill table", map[string]string{"SQL": name, "Literal": schema.Literal(name), "Stored": lineage.Names(stored), "Plain": lineage.Names(plain)})
	_, err := fmt.Fprintf(out, "DO %s;\nDROP TABLE pg_temp.tine_table_rows;\n", schema.Literal(fill))
	return err
}

// mayHaveDrifted reports whether a stored column may be computed by something of the user's, which can be replaced under it.
// Only such names are qualified in an expression.
func mayHaveDrifted(table *schema.Table, c *schema.Column) bool {
	return c.Generated == "s" && (strings.Contains(c.Default, ".") ||
		slices.ContainsFunc(table.Partitions, func(p schema.Partition) bool { return strings.Contains(c.In(&p).Default, ".") }))
}

// exportRows writes a COPY of some columns of a table's rows into target.
func exportRows(ctx context.Context, tx pgx.Tx, catalog *schema.Catalog, table lineage.Table, columns []*schema.Column, target string, out *bufio.Writer) error {
	if len(columns) > 0 {
		target += " (" + lineage.Names(columns) + ")"
	}
	fmt.Fprintf(out, "COPY %s FROM stdin;\n", target)
	values := make([]string, len(columns))
	for i, column := range columns {
		var err error
		if values[i], err = exportedValue(ctx, tx, catalog, table, column); err != nil {
			return err
		}
	}
	query := fmt.Sprintf("COPY (SELECT %s FROM (%s) t) TO STDOUT", strings.Join(values, ", "), render("plain rows", table))
	if _, err := tx.Conn().PgConn().CopyTo(ctx, out, query); err != nil {
		return err
	}
	_, err := fmt.Fprintln(out, `\.`)
	return err
}
