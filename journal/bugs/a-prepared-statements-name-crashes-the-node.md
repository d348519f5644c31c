# A prepared statement's name crashed the node

**How it showed.** `PREPARE "refused by Tine"`, and then a refused statement in a transaction, ended the node.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The door fails a backend by describing a statement of that name, and assumed that it had failed. The call went on with no plan.

**Fix.** The name has the backend's random prefix, and the session ends if the message succeeds all the same.

**Test.** `test/bugs/sql/A-a-prepared-statements-name-crashes-the-node`

**Cost.** Nothing.
