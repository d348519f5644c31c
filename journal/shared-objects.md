# What a fork shares with main

## The problem

Tables, views and functions are copied from their descriptions. Some objects are not, because PostgreSQL reaches them by OID from values and expressions. Main can change those under a fork.

| Object | Chosen | Why not otherwise |
|---|---|---|
| Enum | `enum_range` and its kin are filtered, and a write refuses a later label | A copy for each generation would need every read of the column to go through text. A query can still compare with a later label, and finds nothing. |
| The function behind an operator, cast or aggregate; a cast to a domain | The expression checks the descriptions, and refuses once they differ | A check at rewriting would miss cached statements and generated views. |
| Materialized view | Side tables, like a table with no key; a refresh removes every row and adds every row | An eager copy would make `attach` copy rows. Retiring the side tables at each refresh would make a new generation, and lock forks out for the whole refresh. |

A refresh is recorded even when no cut exists. Skipping that is safe only while new cuts are held off, and a refresh can take minutes.

Text search configurations, extensions' versions, implicit casts and the database's default settings are still shared with no check.
