-- What only main does after the written fork: it changes every ticket, and changes it back.
UPDATE bench.tickets SET due = due + 1000000;
UPDATE bench.tickets SET due = due - 1000000;
VACUUM bench.tickets;
