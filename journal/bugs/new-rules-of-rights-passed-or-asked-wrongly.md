# New rules of rights passed, or asked, wrongly

**Found by.** An independent test (a model's) of the fixes, before they were released.

| Showed | Cause | Fix |
|---|---|---|
| An ordinary role got a formula that a superuser's index calls, and replaced it | Only the body was judged | Its owner must have Tine's rights too |
| A trigger that forbids by `current_query()`, or secures a table by its keys, passed unasked | It saw the merge's statements, which are not the source's | Only a trigger that cannot raise, execute or write counts as having heard |
| A block's plain `REVOKE` behind a look at the catalogs did nothing, and such a `GRANT` was refused | The refusal looked for either in a literal | It takes any revoke, and only a grant whose privileges are computed |
| A freed sequence repeated a change of owner that had landed | Its record did not say what it repeats | It does |
| Equal statements conflicted: of siblings, or on a view that one side had made again | The two sides were read differently, and the new view's statements not at all | Both are read alike. A grant on a replaced object goes with it |

**Test.** A case for each in `test/bugs/rights`, such as `A-a-merged-formula-gives-an-ordinary-role-code-in-a-superusers-index`.

**Cost.** A trigger for all tags that logs with `RAISE` is a conflict.
