-- Cuts now keep more of the database's settings, so the next one notes them afresh.
UPDATE tine.defaults SET noted = '-infinity';
