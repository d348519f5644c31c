# Excluding one end of an attach or detach lost the rows

- **Seen.** The other end landed alone, as a drop.
- **Cause.** An exclusion took only the first table of that name, and no account of what had passed between tables.
- **Fix.** If a partition or a name has passed between two tables, leaving out only one is refused.
- **Test.** `test/bugs/merges/A-excluding-one-end-of-an-attach-or-detach-loses-the-rows`
- **Cost.** A new refusal, which names the other table.

**Found by.** The search of 0.4.0 that made the list of known bugs.
