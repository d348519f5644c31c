# A test probed a half-dropped database

`TestNoCatalogShowsASibling` tries to alter every real database on the server, and wants `42501`. Once it got `55000`, from an earlier test's database that reclaim was dropping. Nothing was altered.
It now waits until those are gone, and keeps every assertion. A second reader found that as strict.
