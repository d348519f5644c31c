# Detach never finishes once a fork's dump is in another database (open)

**How it showed.** Each `tine detach` exits 1 at its last step, since the branches' role owns tables in another database of the server. Nothing is lost.

**Found by.** The tester of the operator's tools.

**Cause.** A fork's dump names that role as the owner.

**Fix.** None. The role could stay, with no login. But a copy of an attached database depends on the role in the same way, and from inside one database the two cannot be told apart. `REASSIGN OWNED` in the other database should let it finish.

**Test.** `test/bugs/operating/D-detach-never-finishes-once-a-forks-dump-is-in-another-database`, marked as open.

**Cost.** None.
