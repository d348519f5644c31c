# A default switched to a later overload

**Showed.** After a fork added `fmt(int)` beside `fmt(anyelement)`, an old default called the new one.

**Found by.** An independent test of SQL through the door (a model's).

**Cause.** A fork keeps the text of a definition, and chooses its functions again.

**Fix.** Only a refusal: a fork cannot add such an overload. One that main has added is still chosen, and has an open case.

**Test.** `beside_a_session.sql`.

**Cost.** An overload that would not have been chosen is refused too.
