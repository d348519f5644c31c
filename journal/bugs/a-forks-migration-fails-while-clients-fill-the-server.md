# A fork's migration fails while clients fill the server (open)

**Showed.** With clients holding every connection that `max_connections` allows, a fork's open transaction could not add a column (`53300`). One of main's could.

**Found by.** Whoever fixed [forks and merges](forks-and-merges-fail-while-clients-fill-the-server.md), by reading. The tester of the known issues made it happen.

**Cause.** A change to the schema needs a connection to a scratch database, and a node keeps none in reserve.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/core`, marked as open.
