# A merge rounded a fork's values to a domain that had taken the name

**Showed.** A fork stored 1.2345 in a new column of a domain. Main gave that domain's name to a narrower one, and the merge landed 1.23.
A fork's new view, trigger or default was likewise bound to whichever function or sequence now had the name.

**Found by.** The tester of the core.

**Cause.** Definitions land as text, and `checkNames` followed only the names of tables and columns. It did not read columns' types, plain defaults, types or sequences' owners at all.

**Fix.** It reads those too, and follows the names of types, functions, sequences and views. A name that passed from an object which still exists is a conflict.
Dropping and making again is how many migrations replace things, so that still lands, unless it is a type that may hold other values. An enum may replace an enum, since a missing label fails the merge.

**Test.** The script of this name in `test/bugs/migrations`, and `B-merge-binds-a-view-and-a-trigger-to-functions-that-took-the-names`.

**Cost.** Overloads are not told apart, so the conflict also meets a definition that calls another function of that name. So does a new column of an enum that main has replaced, until main drops the old one.

**Tried afterwards.** Both sides making the same types, functions and sequences, an enum that is replaced under its name, and a table that is swapped with its sequence merge as before. One false conflict: a view that calls one overload of a function, if main renames another and adds a third.
