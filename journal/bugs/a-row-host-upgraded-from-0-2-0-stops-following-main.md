# A row host upgraded from 0.2.0 stopped following main

**How it showed.** `column "tine_place" of relation "h1" already exists`, in every round.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The upgrade added two columns and left the host's record of the layout without them.

**Fix.** `tine.refit` adds a column only if it is missing, which also frees hosts that are stuck.

**Test.** `test/bugs/operating/C-a-row-host-upgraded-from-0-2-0-stops-following-main`

**Cost.** Nothing.
