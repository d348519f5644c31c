# A merge repeated a grant that main had revoked

**How it showed.** A fork's `GRANT` landed, and main revoked it. After a refresh, the fork's next merge granted it again.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Grants are a log in a branch's schema. Main's has none, so with main's cut as the base the whole log was new.

**Fix.** The log merges three ways: what the base has and the source lacks is taken out, as by a refresh or a revert. A merge into main also skips each grant that is in the schema of any cut which main has received. That covers other routes, and forks that 0.4.0 refreshed.

**Test.** `test/bugs/merges/A-merge-repeats-a-grant-that-main-has-revoked`.

**Cost.** A branch's generation may list withdrawn grants. Older ones list none.

**What failed.** Stamping each grant with its transaction was considered. It is recorded in another transaction than the branch's, so a cut could see the stamp and not the grant.
