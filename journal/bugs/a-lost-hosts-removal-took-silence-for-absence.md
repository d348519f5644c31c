# A lost host's removal took silence for absence

**How it showed.** By reading: `host remove --lost --discard` gave up a branch that had moved away, if its new host did not answer just then.

**Cause.** "Has this server a mirror?" had no way to say "unknown". That suits a reader, who then copies again, but not a caller who discards.

**Fix.** The question returns its error, and the removal refuses while a stranded branch's own host is silent. If that host is lost too, discard the branch by name.

**Test.** `TestBranchesThatHaveLeftAHostOutliveIt`
