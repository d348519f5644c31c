package rewrite

// Recent holds what one of a client's prepared statements was last rewritten to. It spares each
// execution a search of the node's cache, which is seldom in the processor's.
type Recent struct {
	key       statementKey
	statement *Statement
}

// find works on nil too.
func (recent *Recent) find(r *Rewriter, key statementKey) (*Statement, bool) {
	if recent != nil && recent.key == key {
		return recent.statement, true
	}
	statement, ok := r.statements.GetIfPresent(key)
	if ok && recent != nil {
		*recent = Recent{key, statement}
	}
	return statement, ok
}
