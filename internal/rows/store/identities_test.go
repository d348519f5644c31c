package rowstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFunctionsKeepTheirIdentityWhenTheirOIDsChange(t *testing.T) {
	t.Parallel()
	const functions = `CREATE SCHEMA billing;
		CREATE FUNCTION billing.tax(int) RETURNS int LANGUAGE sql RETURN 1; CREATE FUNCTION billing.tax(text) RETURNS int LANGUAGE sql RETURN 2;`
	w := newWorld(t, functions)
	earlier := w.fork(main)
	// As pg_upgrade does: they are made again, on another server, and no event trigger sees it.
	w.sql(`SET tine.installing = on; DROP SCHEMA billing CASCADE;` + functions + `UPDATE tine.server SET identifier = 0; RESET tine.installing`)
	w.sql(`ALTER FUNCTION billing.tax(int) RENAME TO vat; CREATE OR REPLACE FUNCTION billing.vat(int) RETURNS int LANGUAGE sql RETURN 10`)
	later := w.fork(main)
	w.alter(earlier, `CREATE OR REPLACE FUNCTION billing.tax(text) RETURNS int LANGUAGE sql RETURN 20`)
	w.alter(later, `CREATE TABLE billing.notes (id int PRIMARY KEY)`)
	w.merge(earlier, main)
	w.merge(later, main)
	require.Equal(t, []string{"30"}, w.query(`SELECT (billing.vat(0) + billing.tax(''::text))::text`))
	catalog, err := w.Catalog(t.Context(), main)
	require.NoError(t, err)
	require.Len(t, catalog.Functions, 2)
}
