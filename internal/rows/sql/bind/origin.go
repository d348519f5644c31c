package bind

import "slices"

// An Origin is a relation's OID and a column's number, as the branch's catalogs have them.
// Drivers ask the catalogs about it, to learn a result's table and whether it may be null.
type Origin struct {
	Table  uint32
	Column uint16
	// Declared is the column's type, if that is not the one in which it is stored, as with a domain.
	Declared string
}

// originated returns a relation's columns, each marked as its own origin.
func originated(columns []Column, relation Relation) []Column {
	var oid uint32
	var dropped []int
	switch {
	case relation.Partition != nil && len(relation.Table.Dropped) > 0:
		return columns // a partition numbers its columns by its own history, which is not described
	case relation.Partition != nil:
		oid = relation.Partition.OID
	case relation.Table != nil:
		oid, dropped = relation.Table.OID, relation.Table.Dropped
	case relation.View != nil:
		oid = relation.View.OID
	default:
		return columns
	}
	columns = slices.Clone(columns)
	number := 0
	for i := range columns {
		for number++; slices.Contains(dropped, number); {
			number++
		}
		columns[i].Origin.Table, columns[i].Origin.Column = oid, uint16(number)
		if table := relation.Table; table != nil {
			if c := table.Column(columns[i].Name); c != nil && c.Type != c.Stored {
				columns[i].Origin.Declared = c.Type
			}
		}
	}
	return columns
}
