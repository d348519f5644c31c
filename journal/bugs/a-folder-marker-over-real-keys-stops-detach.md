# A folder marker over real keys stops detach (open)

**How it showed.** SeaweedFS, as the real bucket, had `photos/cat`, and main put the empty marker `photos/`. Write-back called that changed outside Tine, and the detach was refused. It still was once main had deleted the marker. Nothing is lost.

**Found by.** The tester of the operator's tools.

**Cause.** That server answers `HEAD` for a folder that it does not list, with an ETag of zero parts. It refuses a conditional put there.

**Fix.** In part: such an answer counts as no object, so deleting the marker now lets the detach go on. A put with no condition does make the marker, but write-back must never overwrite what another has just put, so it was not used.

**Test.** In `test/bugs/operating`: `D-a-deleted-folder-marker-still-stops-detach`, and `D-a-folder-marker-over-real-keys-stops-detach`, marked as open.

**Cost.** None.

**Tried afterwards.** Deleting seven real markers, with and without keys below, held. The open bug also shows when main deletes a real marker over keys and puts it again. `tine rescan`, which the refusal suggests, does not clear it, and did not before the fix.
