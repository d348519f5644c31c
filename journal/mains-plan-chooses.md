# Main's plan chooses the form

## The problem

[The judge of cost](a-judge-of-cost.md) listed 113 cliffs in seven states, and two more states had 62. They had three causes.

| Cause | Example | Buffers, against plain's |
|---|---|---|
| The form was guessed from the text | A join to a list of two keys was "a scan", and from 50,000 changes on it read the table | 206,378 / 6 |
| Each layer was filtered before the merge | A merge needs the first visible row of each layer. After a backfill main has none, and the search for it read all | 169,135 / 4 |
| The planner has no statistics for a union, and the versions' are everybody's | Siblings' backfills turned a page into a sort | 402,749 / 137 |

## The rule

A statement whose text gives a key or an indexed value for each table is translated as before. Any other is first planned over main's own tables, as an **outline**, and each use of a table takes the form that matches that plan's node.
