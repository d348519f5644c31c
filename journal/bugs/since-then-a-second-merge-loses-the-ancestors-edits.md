# After --since, a second merge lost the ancestor's edits

- **Seen.** The ancestor's edit of a file counted as received and never landed, and a refresh overwrote it.
- **Cause.** The base of the next merge was the winner's cut, whose view has the ancestor's writes that `--since` had left out.
- **Fix.** A version is a base only if both sides have had it. Otherwise the key is a conflict.
- **Test.** `test/bugs/merges/A-since-then-a-second-merge-loses-the-ancestors-edits`
- **Cost.** Such a key cannot be joined by `--combine`.

**Found by.** The search of 0.4.0 that made the list of known bugs.
