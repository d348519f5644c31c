// Package answers lets a door repeat what PostgreSQL has already said, to any branch of which it is still true.
//
// An answer comes with its needs: for each table that the query read, spans of values outside which no
// row could have mattered. A row that has been written leaves marks: the values of its watched columns,
// before and after. An answer holds in another view if no mark of a row in which the two views differ falls
// within its needs. Views differ by three sets of rows, and each has its own marks:
//
//	chain.go    what main wrote between their cuts
//	lineage.go  what their ancestors wrote
//	branch.go   what they wrote themselves
//
// Marks may say too much, and never too little. The first two sets never change, and are read from the side
// tables. The third is known only to a door that is the branch's sole writer, which the branch's shard vouches for.
//
// A query that only looks rows up needs no earlier answer. The door holds the same three sets as rows, and composes one:
//
//	walk.go     the query, and the loops that carry it out
//	compose.go  what a branch gives those, and what they wait for
//	pages.go    pages of main (page.go), and a log of how its cuts differ; copies.go, forget.go and whole.go decide how much is held
//	past.go     what a draft fetches once that log has forgotten its cut
//	collate.go  the order of texts
//	layer.go    what branches wrote
//	fetch.go    the queries that bring all that; lane.go carries those that a read waits for
//
// From the same rows it can work out a write of one row, and keep a transaction of those until its commit:
//
//	change.go   the write, and its constraints; reader.go reads its values, and reserve.go draws its keys
//	draft.go    the transaction, and why it needs no locks
//	store.go    the commit
//
// Whenever anything is in doubt, the statement goes to PostgreSQL.
package answers
