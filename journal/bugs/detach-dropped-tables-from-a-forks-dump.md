# Detach dropped tables that came from a fork's dump

**How it showed.** A table was copied from a fork to main with `pg_dump | psql`. `tine detach` exited 0, and the table was gone.

**Found by.** The tester of the operator's tools.

**Cause.** The dump names the branches' role as the owner, and the last step of removing Tine was `DROP OWNED BY` that role. Once it owned most tables, merges also made new tables in its name, and failed.

**Fix.** If the role owns anything but temporary objects after Tine's own have gone, it stays, with no login, as `former_branch_N`. `REASSIGN OWNED` was not used: it would give a fork's `SECURITY DEFINER` function the new owner's rights. Merges pass over that role when they choose a new table's owner.

**Test.** `test/bugs/operating/A-detach-drops-tables-that-came-from-a-forks-dump`.

**Cost.** A role is left behind in that case.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. With the dump loaded into a second database too, the detach fails because it cannot drop the role, and both tables keep their rows.
