# A refresh after SET SCHEMA broke the fork

**Seen.** Inserts failed with `relation "public.bill_id_seq" does not exist`, and reads of the catalogs with `0A000`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** An identity column names its sequence outside its definition, so the merge kept the old name. A renamed sequence did the same.

**Fix.** Each such column takes the name of the merged sequence that it owns (`followMain`).

**Test.** The script, and "a renamed identity sequence" in `TestARefreshLeavesAForkWhole`.

**Cost.** None.
