package land

import (
	"context"

	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// createExtensions gives main the source's new ones, with the rights of its tables' owner. It needs no cell,
// whose count of statements a script would pass: PostgreSQL trusts these, and none of the source's code is on main yet.
func (st *staging) createExtensions(ctx context.Context, owner string, m *ddl.Merge, merged *schema.Catalog) error {
	statements := m.NewExtensions(merged)
	for i, statement := range statements {
		statements[i] = "SET LOCAL ROLE " + schema.Quote(owner) + "; " + statement + "; SET LOCAL ROLE NONE; SET LOCAL tine.installing = on" // which the event triggers turn off
	}
	return st.exec(ctx, statements)
}
