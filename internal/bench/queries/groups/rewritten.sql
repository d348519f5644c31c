-- by key
SELECT * FROM bench.tickets WHERE id = 4321;
-- by index
SELECT * FROM bench.tickets WHERE owner = 77 ORDER BY id;
-- range of keys
SELECT * FROM bench.tickets WHERE id BETWEEN 5000 AND 5050 ORDER BY id;
-- first page
SELECT * FROM bench.tickets ORDER BY id LIMIT 20;
-- first page, by a changed column
SELECT * FROM bench.tickets ORDER BY due, id LIMIT 20;
-- greatest key
SELECT max(id) FROM bench.tickets;
-- any row
SELECT EXISTS (SELECT FROM bench.tickets);
-- count
SELECT count(*) FROM bench.tickets;
