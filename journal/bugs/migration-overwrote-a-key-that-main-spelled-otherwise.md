# A migration overwrote a key that main spelled otherwise

**How it showed.** A fork added a column and lowered the case of its `citext` keys. Main updated one of those rows while the merge waited for the table's lock, and the merge overwrote that.

**Found by.** An independent test (a model's).

**Cause.** The keys that main had written during the wait were matched to the source's by their text, so none was judged again. Reading every other use of a key's text found three more: a child that the target had written, a value that it had cleared in a column which gives up its name, and the marks of a rewritten table.

**Fix.** Each is compared by its type's equality, or looked up by it and then spelled as one side does.

**Cost.** One lookup for each written child or mark, if its key's type has several spellings.

**Test.** `A-a-migration-overwrites-a-write-to-main-whose-key-it-spells-otherwise` and its three neighbours; `TestAKeyIsTheSameHoweverItIsSpelled`.
