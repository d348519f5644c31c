# A fork's new database took citext for text

**Showed.** Main dropped an extension and created it again. In a database that a later fork created, a `citext` column was `text`, and a search that should ignore case found nothing.

**Found by.** The tester of the clients and connectors.

**Cause.** Every new database began with one empty catalog, of era 0. So it followed every move of a type since attach, also those from before its fork.

**Fix.** It begins in the era of the fork's cut of main. The generation's name is that number, so era 0's is as before, and stored generations still find their parent.

**Test.** The script of this name in `test/bugs/assorted`.

**Not covered.** A database whose schema was changed before this fix stays in era 0, and a fork's cut does not move when it takes main. There a new column of such a type is refused.

**Tried afterwards.** It held for `hstore`, a child, a database made from a template, and a refresh, and its test passes.
