# An upsert's order depended on its index

**Showed.** In a fork, a trigger missed what an upsert had done to earlier rows, if the table had no key and the arbiter was more than plain columns.

**Found by.** It was left open by [the first fix](an-upsert-took-its-rows-out-of-order-in-a-table-without-a-key.md).

**Cause.** The update searched the table again for the rivals that the insert had found. Only a lookup by index kept PostgreSQL from running the whole insert first.

**Fix.** Where the order could show and no key is looked up, the update reads no table. Its target is a view of one empty row, whose triggers are handed each rival. So no plan can reorder it, and the first fix's search is gone.
A partition's own trigger or index, and a function in the conflict clause, now count as able to tell.

**A wrong guess.** `SET list[2] = …` seemed to need the old way, since the rest of the value comes from the target. But a composite's field can be assigned whole and then in part.

**Test.** `upsert_order_by_any_index.sql`, `sql/B-an-upserts-trigger-misses-its-earlier-rows-under-a-unique-expression`

**Cost.** Not measured. Such an upsert makes one search fewer for each rival.
