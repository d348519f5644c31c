-- lookup by a new index
CREATE INDEX by_remark ON bench.orders (remark);
SELECT id FROM bench.orders WHERE remark = md5('o4321');
-- range of a new index
CREATE INDEX by_total ON bench.orders (total);
SELECT id FROM bench.orders WHERE total BETWEEN 1000 AND 1100 ORDER BY id;
