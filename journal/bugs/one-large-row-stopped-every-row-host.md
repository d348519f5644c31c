# One large row stopped every row host

**Showed.** Main had a row whose text was over a gigabyte, or one that filled its page. No host followed main after that, so no new fork could read any table.

**Found by.** An independent test (a model's).

**Cause.** Main cannot print the first, and a host cannot store the second beside its `xmin`. A pull gave a table up only for values that mean nothing on the host, and so repeated these for ever.

**Fix.** Those errors count too, on either server. The table is copied again, and refused if that fails as well.

**Test.** `test/bugs/scale/C-one-row-whose-text-is-over-a-gigabyte-stops-every-row-host` and `C-one-row-that-nearly-fills-a-page-stops-every-row-host`.

**Cost.** None. Main's own history has no room for the second row either, which is open: `D-main-cannot-change-a-row-that-nearly-fills-a-page`.
