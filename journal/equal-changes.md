# Equal changes to a schema

**The problem.** A change to a definition is found as a difference from the base. Two forks drop one table, and the second takes the first. Main takes the first and reverts that. The base of the second's merge now lacks the table, as the second does,
so its own drop is no change, and the table stays. An independent search saw that in 107 of 1,977 histories, and the reverse in 11.

| Option | Verdict |
|---|---|
| Take a branch's writes from the differences between its generations | One comparison of catalogs for each. They go with a discarded branch, so a rebase or reclaim would change the answer, and a row host lacks those of third branches. |
| Give each piece of a definition a stored past, as a row has | Exact. But main's DDL passes through no door, so an event trigger would have to write those. Not built. |
| **Record the meeting of two equal changes** | Two such changes come into one past only by a merge that sees both. So that merge is the only place where anything need be stored. |

That record is an echo: the piece's key and the merge's id, in the merged schema. It is inherited, mirrored, merged and reverted with the schema, so nothing else had to learn of it. A side that has an echo which the base lacks has written that piece.
If the other side differs there, it is a conflict, which either choice settles.

Main's schema is read from PostgreSQL, and holds none. Its echoes matter only to a revert of the first change, so they are kept with the later merge, for as long as that can be reverted.

**What is left.** A later equal merge into main with `--keep 0` does not stop the revert of the first. A change that its own branch undid, before anyone took it, is still no change.
