# An upsert ran its condition twice

**How it showed.** In a fork, `DO UPDATE … WHERE spend() >= 0` spent two credits for one row.

**Found by.** An independent test of applications in forks (a model's).

**Cause.** A volatile condition that names no column needs no guard. The upsert then tied it to the row, so the planner ran it for each version, seen or not.

**Fix.** A volatile condition is guarded after that (`upsert.go`).

**Test.** `sql/B-an-upsert-runs-its-where-twice`, `conditions_run_once.sql`

**Cost.** None for other upserts.
