# A definer joined and computed what its owner may not

**Showed.** In a fork, a definer's `JOIN … USING` compared a column that its owner may not read. Its writes ran functions of generated columns, indexes and domains that the owner may not execute. Main gives `42501`.

**Found by.** It was left open by the first fix for owners' rights.

**Cause.** Only what a statement names was judged.

**Fix.** A join's compared columns count as read. A write is judged by the expressions that PostgreSQL computes for each of its rows (`rights_computed.go`).

**A wrong guess.** Aggregates were listed too. An owner can lack one only if `PUBLIC` does, and then a fork denies it to everybody: `sql/D-a-fork-cannot-call-an-aggregate-that-is-not-public`.

**Test.** `sql/B-a-definer-joins-aggregates-and-computes-what-its-owner-may-not`

**Cost.** Such a write is denied even if it finds no row, where PostgreSQL would have computed nothing.

**Afterwards.** [Calls that depend on the row](a-definer-ran-a-partial-indexs-function.md) are judged too.
