# Rescan missed an outside change of tags

**How it showed.** It adopted nothing, and main's next write was then held.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** It looked only at objects whose ETag or time in the listing had moved, and tagging moves neither.

**Fix.** A rescan asks for the headers of every object.

**Test.** `test/bugs/operating/B-rescan-misses-an-outside-change-of-tags`

**Cost.** One `HEAD` for each object. The background comparison still goes by the listing.
