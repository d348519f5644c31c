# `--since` landed a row that a constraint trigger forbids

**How it showed.** A prepared branch raised a limit, and its child's payment landed on main above main's limit.

**Found by.** An independent test (a model's).

**Cause.** A constraint trigger ran again only if the target had written a table that it reads. The checks of domains, of generated columns and of indexes that call the user's functions, in a merge into a fork, asked the same.

**Fix.** They [also ask what is left out](../what-is-left-out.md). Main also runs the trigger again under any choice.

**Cost.** A merge into a fork cannot run the trigger, so there it takes a choice.

**Test.** `B-since-lands-a-row-that-mains-constraint-trigger-forbids`.
