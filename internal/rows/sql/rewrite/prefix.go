package rewrite

// Prefix puts a comment near the start of a Statement's SQL. The positions in the server's errors are then greater by its length.
func (r *Rewriter) Prefix(comment, sql string) string { return r.runtime.Prefix(comment, sql) }
