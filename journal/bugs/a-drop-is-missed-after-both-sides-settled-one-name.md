# A drop is missed after both sides settled one name

This is open.

- **Seen.** `TestRandomSchemaHistories` found it at seed 4. Two branches each kept a third's table when main brought another of that name. One dropped it, and the other took that merge and kept the table.
- **Cause.** The base is joined from main's schema and the third's, and holds only one table of the name. A drop of the other shows as no change. Nothing is lost.
- **Test.** `test/bugs/merges/B-a-drop-is-missed-after-both-sides-settled-one-name`
- **What was considered.** A base with both tables would be right, but much of the merge looks tables up by name.
