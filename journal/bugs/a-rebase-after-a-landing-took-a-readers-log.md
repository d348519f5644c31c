# A rebase after a landing took a reader's log

**How it showed.** An agent's server had only read an SQLite database in WAL mode. After `tine merge agent && tine rebase agent`, its connection failed.

**Found by.** An independent test (a model's).

**Cause.** The merge passed over the empty log and its index, and its receipt covered them. So the rebase was not offered them, and the new branch had neither.

**Fix.** A rebase keeps the branch's own empty logs and indexes if their database is unchanged, as it keeps git's objects.

**Cost.** A rebase reads four entries for each such file.

**Test.** `test/bugs/merges/D-a-rebase-after-a-landing-fails-*`
