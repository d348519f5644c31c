# A namesake undid main's later revoke

**Showed.** Main closed a function and a table. A fork that had not seen that dropped and made each again, and both landed open.

**Found by.** An independent test (a model's).

**Cause.** The new object has another identity, so nothing compared it with the old one's rights.

**Fix.** It is a conflict if the target has changed the rights on an object whose name goes to a new one. A rebase keeps what the maker had seen.

**Test.** In `test/bugs/rights`: `A-a-function-or-table-that-a-fork-makes-again-undoes-mains-later-revoke`.

**Cost.** A query for each such object. A namesake that lands in a later merge than the drop is not noticed.
