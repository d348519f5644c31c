# The Python client rounded the numbers of conflicts and diffs

**How it showed.** Base, ours and theirs of a `numeric(38,18)` all read 12.5.

**Found by.** The tester of the clients and connectors.

**Cause.** The API's JSON is exact, and `json.loads` made floats of it.

**Fix.** A number that a float would print as another is a `Decimal`. The others stay floats.

**Test.** `test/bugs/assorted/B-python-client-rounds-the-numbers-of-a-conflict`.

**Cost.** `json.dumps` of such a row needs a `default`.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. A key of 21 digits came exactly, and 0.1 and 1e300 stayed floats.
