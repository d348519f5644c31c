# A view on main showed one client another's draw

**Showed.** Through the door, a view that calls `lastval` or `currval` gave the value that another client had drawn. And after one client had read a view that calls `nextval`, another's `lastval` gave that value.

**Found by.** An independent test (a model's), as a lead.

**Cause.** Main's clients take turns on a backend, which forgets its draws when another client writes there, calls a function or asks for them. That was judged by the statement's text.

**Fix.** The door also lists the views and policies that call a sequence's functions or yours, at any depth, and whether an operator, cast or domain does. A statement that names one counts as such a call.

**Options.** To forget the draws at each change of client needs no list. But then any reader would turn another client's `lastval` into an error, as after PDO's `lastInsertId`.

**Left.** The list is up to ten seconds old if a view is made straight on the server.

**Cost.** One more subquery every ten seconds, and a pass over a statement's names where main has such a view. Not timed.

**Test.** `test/bugs/main/B-a-view-on-main-shows-one-client-anothers-draw`.
