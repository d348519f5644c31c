# A new row without a key got a deleted row's value

**Showed.** Main added a column that was true for its old rows, and false by default. A fork deleted one row and inserted another, which landed as true.

**Found by.** An independent test (a model's).

**Cause.** An update of a row without a key is a removal and an addition, so all additions got the removed rows' value.

**Fix.** That is a conflict unless the value is the default. Real updates then conflict too, since nothing tells them apart. Ours does what used to happen unasked.

**Test.** `TestKeylessWritesMeetAColumnThatMainAdded`, in which two updates now take ours.
