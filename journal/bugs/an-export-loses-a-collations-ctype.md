# An export lost a collation's ctype

**Showed.** A collation with `lc_collate = 'C'` and `lc_ctype = 'C.utf8'` was exported as `locale = 'C'`, so `upper('é')` gave `é` in the loaded database.

**Found by.** The tester of the operator's tools.

**Cause.** The statement that makes a libc collation again read only the first of the two.

**Fix.** It names both.

**Test.** The script of this name in `test/bugs/operating`.

**Cost.** None.

**Tried afterwards.** ICU, builtin and libc collations loaded with the same properties.
