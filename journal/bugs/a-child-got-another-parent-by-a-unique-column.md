# A child got another parent by a unique column

**Showed.** A fork gave a customer's unique code to another customer. Main added an order by that code. The merge landed, and the order belonged to the other.

**Found by.** A test of the fix for changed keys (a model's).

**Cause.** The check went by marks, which only a primary key has. A unique value passes to another row by an ordinary update.

**Fix.** For such a foreign key the merge finds the row that has the value on each side, and compares their keys and marks. Two different rows are a conflict.
A parent without a key has no identity. There the merge asks if the other values of either row have come or gone with another unique value, and otherwise takes the change for an update.

**Test.** `B-a-child-gets-another-parent-if-it-refers-to-a-unique-column`, `TestAChildKeepsAParentThatItNamesByAUniqueValue`.

**Cost.** For such foreign keys, one search by index for each parent that lands, and two for each value to which a landing child newly refers.
