package bind

import "slices"

// HasOperatorsOfTypes reports whether any type has an equality outside pg_catalog.
func (s *Server) HasOperatorsOfTypes() bool {
	return slices.ContainsFunc(s.operators["="], func(c candidate) bool { return c.schema != "pg_catalog" })
}

// OperatorHome returns the schema of the operator that comes with an extension's type, for exactly these operands, or "".
func (s *Server) OperatorHome(name string, left, right *Type) string {
	for _, c := range s.operators[name] {
		if left != nil && right != nil && slices.Equal(c.args, []*Type{left, right}) && c.schema != "pg_catalog" && (c.schema == left.Schema || c.schema == right.Schema) {
			return c.schema
		}
	}
	return ""
}
