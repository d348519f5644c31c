package rowstore

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
)

// RightsLeftOut returns a comment line for each policy or privilege that a branch's export lacks, and refuses if there is any, unless that is allowed.
// Privileges and roles have no versions, so no instant of them exists to export. s is main's server, and home the branch's.
func (s *Store) RightsLeftOut(ctx context.Context, home *Store, view *branch.View, allowed bool) (string, error) {
	names, err := ask.All[string](ctx, s.admin, script("export_rights"))
	if err != nil {
		return "", classify("exporting the database", err)
	}
	catalog, err := home.catalogAt(ctx, lineage.Of(view, nil))
	if err != nil {
		return "", classify("exporting the database", err)
	}
	for _, table := range catalog.Tables { // which main may have dropped since
		if name := "the row security of table " + table.Schema + "." + table.Name.Name; table.RowSecurity && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for _, grant := range ddl.Stated(catalog.Grants) {
		if statement := ddl.SpellGrant(catalog, grant); statement != "" {
			names = append(names, "the branch's own "+statement)
		}
	}
	if len(names) > 0 && !allowed {
		return "", branch.ErrUnsupported.Withf("an export would lack %s, as it does all row security and privileges; export with --without-privileges, and take those from pg_dump --schema-only", names[0])
	}
	return leftOut(names), nil
}
