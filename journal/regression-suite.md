# PostgreSQL's regression suite, in a fork

## The problem

Tine's own tests ask what their authors thought of. PostgreSQL's suite asks what its authors did, over thirty years. Its expected output cannot be used, since it prints plans, OIDs and
unordered rows. So each statement of 60 of its files runs in step on plain PostgreSQL 18.6 and in Tine, and the two results are compared: rows as a multiset, columns, tag, `RAISE` notices, or SQLSTATE.

| Mode | Does |
|---|---|
| a | A whole file runs in one fork. Main must then be unchanged, and the fork is merged. |
| b | DDL runs on main and the rest in a fork, which is merged and replaced at each DDL. Main's tables are compared after each merge. |

A refusal is honest, so only statements that differ in silence were traced: both sides succeed with other results, only the fork succeeds, a merge leaves other rows, or main treats DDL differently.
A statement that differs in both modes counts once.

COUNTS

## What was learned

- The comparison's own savepoints, its loss of the session at each merge, and rows in another order make most of the noise. Each was read, because the real ones look the same:
  `UPDATE 3` for `UPDATE 2` through a security barrier sat between two harmless differences in the order of notices.
- A merge's comparison of whole tables found what no statement showed. The suite counts the rows that one `MERGE` writes and never reads them, and they held `(1)` for `1`.
- The suite's tables mostly have no key, so it says little about writes by key, or about kept answers.
