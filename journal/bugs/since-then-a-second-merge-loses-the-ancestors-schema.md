# After --since, a second merge lost the ancestor's schema

- **Seen.** The ancestor's column, constraint and view never landed, and a refresh dropped them.
- **Cause.** The base of the next merge was the winner's cut, whose view has the ancestor's writes that `--since` had left out.
- **Fix.** The base of the schema is that cut without the changes of the ancestors that one side has not received.
- **Test.** `test/bugs/merges/A-since-then-a-second-merge-loses-the-ancestors-schema`
- **Cost.** Two more schemas are read for such a merge.

**Found by.** The search of 0.4.0 that made the list of known bugs.
