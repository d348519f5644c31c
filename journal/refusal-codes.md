# Codes for refusals

A trainer must not punish a policy for what only Tine refuses, but PostgreSQL uses `0A000` too, and messages change.

| Option | Against it |
|---|---|
| A SQLSTATE for each | Drivers and handlers know `0A000`. |
| A code at each place that refuses | Refusals are raised in Go and in SQL, and one inside a function's copy travels as text. Each way would have to carry it. |
| A digest of the message | It changes with the wording. |
| **One list of messages, in which the door looks an error up** | Chosen. Only a refusal pays for the search. |

A test reads the refusals out of the source, so the list and the page cannot fall behind it. A message that is put together from parts has the code of its frame, so some codes cover many statements.
