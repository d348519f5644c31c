# An export dropped row security and privileges without a word

**Seen.** A table whose policy kept tenants apart loaded with no policy, and a function that had been revoked from `PUBLIC` could be called by anybody. Only a comment at the top of the script said so.

**Cause.** Owners and privileges are in no description, since a branch has one role.

**Not carried.** Main's present privileges are not those of the branch's instant, and name objects by main's present names. Policies alone would be worse than none: with every view and definer
owned by whoever loads the script, they would look enforced and bind none of those.

**Fix.** Export refuses, unless given `--without-privileges`, and then lists each thing that it left out. An ordinary owner alone does not refuse: `pg_dump --no-owner` loses as much, and it opens nothing.
