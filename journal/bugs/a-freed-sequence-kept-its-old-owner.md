# A freed sequence kept its old owner

**Showed.** A fork gave a table away and then freed its sequence. The new owner could not insert.

**Found by.** An independent test (a model's).

**Cause.** A merge frees sequences first, and changes owners last.

**Fix.** Freeing a sequence records its table's last change of owner for it.

**Test.** In `test/bugs/rights`: `B-a-sequence-keeps-its-old-owner-if-it-is-freed-after-its-table-was-given-away`.

**Cost.** None.
