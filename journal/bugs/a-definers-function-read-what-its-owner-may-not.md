# A definer's function read what its owner may not

**Showed.** In a fork, a view or a `SECURITY DEFINER` function used a table on which its owner had no rights. On main it fails with `42501`.

**Found by.** An independent test of SQL (a model's).

**Cause.** A branch has one role, and a cut noted nothing of grants.

**Fix.** A cut of main notes each such owner's roles, and who holds each right that not all of them have. Each statement of that code, and of all that it calls or fires, is judged by them: relations, columns, sequences, functions and schemas.

The first fix noted what each owner lacked. That grew as owners times relations, so it [was bounded](owners-rights-and-overloads-refused-what-had-worked.md), and past the bound nothing was judged. Access lists grow only with the catalog, and most objects share one.

The functions in a cursor run as whoever fetches. That is taken to be a definer's owner only if the definer can come both to the cursor and to a `FETCH`.

Not judged: columns that only `JOIN USING` names; aggregates and functions that are not copied; functions in an index, a domain's check or a generated column; a variable's type; and an object that the branch has made, or has granted anything on. Forks from earlier releases have no such note.

**Test.** `sql/B-a-definers-function-reads-what-its-owner-may-not`, `sql/B-a-view-or-definer-has-rights-that-its-owner-lacks`, `sql/B-definers-are-not-held-to-their-rights-if-they-lack-very-many`, `sql/B-a-definer-uses-sequences-functions-and-schemas-that-its-owner-may-not`, `sql/D-a-definer-is-denied-a-function-that-postgresql-does-not-run-as-its-owner`.

**Cost.** If there is such an owner, the first cut after DDL or a grant reads every object's access list. Every cut looks at those owners' memberships.
