# Main's `DROP` failed while forks were reclaimed

**Showed.** `DROP TYPE` or `DROP SCHEMA` said that one of Tine's schemas did not exist.

**Found by.** An independent check of clients' records against the promises (a model's).

**Cause.** `tine.set_aside` and `tine.let_go` listed those by name, and reclaim dropped or renamed one before its turn.

**Fix.** The first passes over those that reclaim is dismantling. The second finds each by its OID when its turn comes; no test shows that one.

**Test.** `D-dropping-a-type-on-main-fails-while-forks-are-reclaimed`.

**Cost.** None.
