-- full text
SELECT id FROM bench.articles WHERE to_tsvector('english', body) @@ to_tsquery('english', 'w123 & !w7') ORDER BY id;
-- trigram similarity
SELECT id FROM bench.articles WHERE title % md5('t77') ORDER BY id;
-- trigram like
SELECT id FROM bench.articles WHERE title LIKE '%abc12%' ORDER BY id;
-- regular expression
SELECT id FROM bench.articles WHERE title ~ '^abc[0-3].*f' ORDER BY id;
-- JSON cast
SELECT id FROM bench.articles WHERE (facts ->> 'rank')::int = 4242 ORDER BY id;
-- JSON containment
SELECT id FROM bench.articles WHERE facts @> '{"shelf": 17}' ORDER BY id;
-- join on numeric
SELECT a.id, other.id FROM bench.articles a JOIN bench.articles other ON other.code = a.code WHERE a.id = 1234 ORDER BY 2;
-- keyless, first page
SELECT * FROM bench.visits ORDER BY at LIMIT 20;
-- first page
SELECT * FROM bench.orders ORDER BY id LIMIT 20;
