# A collation on a setting's name let a fork set `tine.*`

**Showed as:** `set_config('TINE.translations' COLLATE "tr-x-icu", …)` replaced the text that `EXECUTE` runs, which then read main's later rows.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause:** `tine_run.set_config` folded the name under its caller's collation. In Turkish that gives `tıne.`, while the server folds it to `tine.`.

**Fix:** the name is folded once, under `"C"`. Translations are still not signed: the setting's name is what protects them.

**Test:** `test/bugs/guards/A-collation-on-a-settings-name-lets-text-past-the-rewriter`.

**Cost:** none.
