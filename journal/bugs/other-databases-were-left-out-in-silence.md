# A branch's other databases were left out in silence

**How it showed.** A fork wrote in a database that it had created. Its diff showed nothing, its merge landed, and its export succeeded, all without those rows.

**Found by.** An independent reading of the manual (a model's).

**Cause.** Only the first database is merged, by design, and no reply said so.

**Fix.** A diff and a merge name the others. They are not refused, since most winners have a test database that nobody wants on main. An export is meant to be whole, so it needs a flag.
`postgres` is not named: a client that only connects to it to run `CREATE DATABASE` makes it.

**Test.** `test/bugs/assorted/B-a-diff-merge-or-export-leaves-out-other-databases-in-silence`.
