package views

import (
	"fmt"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A branch uses main's own enums, which may have gained labels since its cut. A write may store none of those.

// A labelRule holds a column of tine_new to the labels that its enum is described with.
type labelRule struct {
	Enum     schema.Name
	Stranger string // an expression for a label of the value's that is not among them, or NULL
}

// LabelRule returns nil unless the column holds one of main's enums, or arrays of one.
func (t table) LabelRule(c schema.Column) *labelRule {
	name, brackets := schema.SplitName(c.Stored)
	for _, enum := range t.b.Catalog.Types {
		if enum.Kind != "e" || !enum.Inherited() || enum.Home() != name {
			continue
		}
		pattern := "CASE WHEN %[1]s::pg_catalog.text <> ALL (%[2]s) THEN %[1]s::pg_catalog.text END"
		if brackets != "" {
			pattern = "(SELECT pg_catalog.min(tine_label) FROM pg_catalog.unnest(%s::pg_catalog.text[]) tine_label WHERE tine_label <> ALL (%s))"
		}
		return &labelRule{enum.Name, fmt.Sprintf(pattern, t.field("tine_new", c.Name), enum.LabelArray())}
	}
	return nil
}
