package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

func TestOnlyAChoiceLandsADropThatIsInDoubt(t *testing.T) {
	table := &schema.Table{Object: schema.Object{Name: schema.Name{Schema: "public", Name: "invoice"}, OID: 20000}}
	base := &schema.Catalog{Tables: []*schema.Table{table}}
	for _, doubts := range []ddl.Doubts{{Unsure: true}, {Unfit: true}} {
		m := &ddl.Merge{Base: base, Ours: &schema.Catalog{}, Theirs: base, Doubts: doubts}
		m.Run(base)
		require.Len(t, m.Conflicts, 1)
		id := m.Conflicts[0].ID
		for side, tables := range map[branch.Side]int{branch.Ours: 0, branch.Theirs: 1} {
			m.Choices = map[string]branch.Side{id: side}
			require.Len(t, m.Run(base).Tables, tables)
			require.Empty(t, m.Conflicts)
		}
	}
}
