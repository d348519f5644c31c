package pgcatalog

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

// The rows of PostgreSQL's own objects are copied once for each release of the server. The copies have
// no regproc and no aclitem, which pg_upgrade refuses in a table. Privileges can change, and are read from the real row.

// Builtin is the query of a catalog's copy.
func (t table) Builtin() string {
	return fmt.Sprintf("SELECT %s FROM ONLY pg_catalog.%s WHERE %[3]s < 16384 AND %[3]s <> 2200", t.selectList(func(c column) string {
		switch c.Type {
		case "regproc":
			return c.Name + "::oid"
		case "aclitem[]":
			return "NULL::bool"
		}
		return t.shown(c)
	}), t.Name, t.Key)
}

// Restored is Shown, for a row of that copy.
func (t table) Restored() string {
	return t.selectList(func(c column) string {
		switch {
		case c.Type == "regproc":
			return c.Name + "::regproc"
		case c.Type == "aclitem[]" && t.Name == "pg_attribute":
			return "(SELECT attacl FROM pg_catalog.pg_attribute WHERE attrelid = copied.attrelid AND attnum = copied.attnum)"
		case c.Type == "aclitem[]":
			return fmt.Sprintf("(SELECT %s FROM pg_catalog.%s WHERE oid = copied.oid)", c.Name, t.Name)
		}
		return c.Name
	})
}

// Searched lists the indexes of that copy, each after its table.
func (t table) Searched() (indexes []string) {
	for column := range strings.FieldsSeq(t.Key + " " + t.index + " " + builtinNames[t.Name]) {
		indexes = append(indexes, fmt.Sprintf("%s_copy (%s)", t.Name, column))
	}
	return indexes
}

var builtinNames = map[string]string{"pg_type": "typname", "pg_proc": "proname"}

// copyBuiltins fills the copies, unless they are of this release. It freezes the rows, so that transactions with older snapshots see them too.
func (c *Catalogs) copyBuiltins(ctx context.Context, conn *pgx.Conn) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, `SELECT pg_advisory_xact_lock(hashtext('tine catalog'), hashtext($1))`, commonSchema); err != nil {
			return err
		}
		release := conn.PgConn().ParameterStatus("server_version")
		filled, err := ask.One[string](ctx, tx, `SELECT coalesce(obj_description($1::text::regnamespace, 'pg_namespace'), '')`, commonSchema)
		if err != nil || filled == release {
			return err
		}
		for _, t := range c.tables {
			var rows bytes.Buffer
			name := commonSchema + "." + t.Name + "_copy"
			if _, err := conn.PgConn().CopyTo(ctx, &rows, "COPY ("+t.Builtin()+") TO STDOUT"); err != nil {
				return err
			}
			if _, err := conn.PgConn().CopyFrom(ctx, &rows, fmt.Sprintf("TRUNCATE %s; COPY %[1]s FROM STDIN (FREEZE); ANALYZE %[1]s", name)); err != nil {
				return err
			}
		}
		_, err = tx.Exec(ctx, "COMMENT ON SCHEMA "+commonSchema+" IS "+schema.Literal(release))
		return err
	})
}
