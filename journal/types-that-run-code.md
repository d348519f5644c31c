# Types that run code

**The problem.** A type can run its owner's function where no statement names it: in a cast to or from text or JSON, in a nested domain's check, and in a range's `subtype_diff`.
A probe took a column of each kind through some thirty diffs, merges, rebases and reverts, with a function that reports a superuser. All three kinds ran as Tine.

Only the chosen options were built.

| Option | Verdict |
|---|---|
| Run every query of a diff and a merge as the table's owner | The right end, and a redesign. A cell returns findings only, costs a materialized view for each query, and cannot write Tine's records. |
| Spell values without casts, by `format` and `jsonb_to_record` | `row_to_json` finds a cast however deep the type lies. Each of dozens of places would have to remember. |
| Ask that a cast's function be `SECURITY DEFINER` | It could still set the caller's search path for good. |
| Refuse a diff or merge of a table that has such a cast | Its owner can add the cast between the check and the query. |
| **Main refuses the cast** | Chosen for casts. It covers every place, and the guard on planned expressions already follows changes of functions and owners. |
| Main refuses nested domains and measured ranges too | Those are ordinary: PostgreSQL's own manual has a `subtype_diff` in SQL. |
| List the places that read a value from text | That was the earlier fix, and it missed most. |
| **Look at each statement as it is sent** | Chosen for domains. The text is Tine's own, and a cast must name its type. |
| Hide a range's statistics behind an expression | Extended statistics can be made on any expression. |
| **Have the owner run it** | Chosen for ranges. |

A wrong guess: the first probes of ranges found nothing, since their constants named the type, which already kept them from Tine. Only `range @> element` showed it.
