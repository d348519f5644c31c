# A refresh is refused if a reused column's name is part of a check's text (open)

**Showed.** A fork passed the name `id` to another column. A check called a function on the column `paid`. The refresh that brought a new row was refused. With `cost` for `paid` it lands. It landed before the fix that [this one](a-refresh-is-refused-beside-a-looser-domain-or-a-renamed-column.md) narrows.

**Found by.** The tester of the narrower rule.

**Cause.** `enforced` in `land/constraints.go` looks for the name anywhere in the text of the check.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
